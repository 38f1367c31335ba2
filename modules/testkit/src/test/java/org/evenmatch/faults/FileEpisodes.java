package org.evenmatch.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.evenmatch.faults.FaultyFiles.Call;
import org.evenmatch.faults.FaultyFiles.Effect;
import org.evenmatch.faults.Violation.Rule;

/**
 * Episodes in which the calls on one kind of file go wrong, while the rest of the disk works. One
 * voter's reads are struck and another's writes, and one of the two leads. Each effect meets each
 * kind in turn and both ways round, as faults that fall anywhere seldom meet a rare file.
 */
final class FileEpisodes {
  enum Target {
    STORE("store/*", false),
    SCRATCH("scratch/*", false),
    UPLOADS("uploads/*", false),
    CHECKPOINT("*@(checkpoint|drops-?)", false),
    LOG("raft/*/log_*", true),
    SNAPSHOT("raft/*snapshot*", true),
    STATE("*@(identity|ancestry|seen|place|confirmed|raft-meta)*", true);

    private final String pattern;

    /** Whether some of these calls are made only when a voter restarts. */
    private final boolean atStart;

    Target(String pattern, boolean atStart) {
      this.pattern = pattern;
      this.atStart = atStart;
    }
  }

  private record Case(Target target, Effect effect, Call ofLeader) {}

  /** An episode waits so long for calls to strike. */
  private static final Duration AIM = Duration.ofSeconds(15);

  private final Testbed testbed;
  private final Workload workload;
  private final SpillingClient spilling;
  private final List<Target> targets;
  private final History history;
  private final Duration limit;
  private final SplittableRandom random;
  private final List<Case> cases = new ArrayList<>();

  /** A new job must commit within {@code limit} while a fault lasts. */
  FileEpisodes(
      Testbed testbed,
      Workload workload,
      SpillingClient spilling,
      History history,
      List<Target> targets,
      Duration limit)
      throws IOException, InterruptedException {
    this.spilling = spilling;
    this.targets = targets;
    this.testbed = testbed;
    this.workload = workload;
    this.history = history;
    this.limit = limit;
    random = new SplittableRandom(history.setup.seed());
    for (Target target : targets) {
      for (Effect effect : Effect.values()) {
        for (Call ofLeader : Call.values()) {
          cases.add(new Case(target, effect, ofLeader));
        }
      }
    }
    Collections.shuffle(cases, random);
    if (targets.contains(Target.SCRATCH)) {
      spilling.loadWide();
    }
  }

  /** The episodes that play each case once. */
  int episodes() {
    return cases.size();
  }

  void play(Machine leader) throws IOException, InterruptedException {
    Collections.rotate(cases, 1);
    Case next = cases.getFirst();
    Machine voter =
        Catalog.pick(
            testbed.machines.stream().filter(it -> it.votes && !it.equals(leader)).toList(),
            random);
    // The reader, and the writer.
    List<Machine> victims =
        next.ofLeader == Call.READ ? List.of(leader, voter) : List.of(voter, leader);
    // The calls of a start are too few to let any pass.
    int oneIn = random.nextBoolean() || next.target.atStart ? 1 : 4;
    String what =
        "%s %s, one in %d, reads of %s and writes of %s"
            .formatted(
                label(next.effect),
                label(next.target),
                oneIn,
                Nemesis.name(victims.getFirst(), leader),
                Nemesis.name(victims.getLast(), leader));
    History.say("FILES: " + what);
    long start = History.now();
    for (Call call : Call.values()) {
      Machine victim = call == Call.READ ? victims.getFirst() : victims.getLast();
      String pattern = victim.data.toRealPath() + "/" + next.target.pattern;
      victim.faultyFiles.begin(next.effect, call, pattern, oneIn, random.nextLong());
    }
    if (next.target.atStart) {
      voter.kill();
      voter.start();
    }
    FutureTask<Void> spills = new FutureTask<>(() -> spill(next.target, victims));
    Thread.ofPlatform().daemon().start(spills);
    long aimed = start + AIM.toMillis() * (next.target.atStart ? 2 : 1);
    while (History.now() < aimed && !allStruck(victims)) {
      Thread.sleep(250);
    }
    var deadline = new Deadline(history, limit, what);
    deadline.await("a new job commits", workload.startJob()::isDone);
    if (!spills.isDone()) {
      deadline.await("the work that spills ends", spills::isDone);
    }
    for (Call call : Call.values()) {
      Machine victim = call == Call.READ ? victims.getFirst() : victims.getLast();
      victim.faultyFiles.end();
      String kind = String.join("_", label(next.effect), label(next.target), label(call));
      String name = Nemesis.name(victim, leader);
      boolean landed = victim.faultyFiles.hits() > 0;
      history.add(new Fault(kind, name, "unknown", start, History.now(), landed));
    }
    repair(next, victims.getLast(), voter);
    History.say("repaired");
    try {
      spills.get();
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
  }

  /** Notes each kind of file whose reads, or whose writes, were never struck. */
  void finish() {
    for (Target target : targets) {
      for (Call call : Call.values()) {
        String ending = "_" + label(target) + "_" + label(call);
        if (history.faults.stream().noneMatch(it -> it.landed() && it.kind().endsWith(ending))) {
          history.add(new Violation(Rule.FAULT_MISSED, "no fault *" + ending + " had its effect"));
        }
      }
    }
  }

  private Void spill(Target target, List<Machine> victims) throws IOException {
    if (target == Target.SCRATCH) {
      spilling.matchWide();
    } else if (target == Target.UPLOADS) {
      for (Machine victim : victims) {
        spilling.upload(victim);
      }
    }
    return null;
  }

  private void repair(Case played, Machine writer, Machine restarted)
      throws IOException, InterruptedException {
    if (played.target == Target.STORE && played.effect == Effect.FLIPPED) {
      // Scrubbing must find them.
      for (Path file : writer.files("store"::equals)) {
        writer.suspects.add(file.getFileName().toString());
      }
    }
    if (played.target == Target.STATE) {
      // A node that cannot read who it is exits, and its supervisor starts it again.
      restarted.kill();
      restarted.start();
    }
  }

  private static boolean allStruck(List<Machine> victims) throws IOException {
    return victims.getFirst().faultyFiles.hits() > 0 && victims.getLast().faultyFiles.hits() > 0;
  }

  private static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
