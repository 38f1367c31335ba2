package org.evenmatch.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.faults.Violation.Rule;

/**
 * Causes episodes of faults, each aimed at a phase of a running job, and lets the cluster heal in
 * between. The seed decides the kinds, victims, phases and lengths; the machine decides the rest.
 */
final class Nemesis {
  private static final List<String> PHASES = List.of("analysis", "plan", "match", "commit");
  private static final Duration STALL = Duration.ofMinutes(2);

  private enum Episode {
    /** One or two machines fail, together or one after the other. */
    SOME,
    /** All machines are killed, and up to two lose their disks. */
    RESTART_ALL,
    /** Three or more machines fail, but keep their disks. */
    TOO_FEW
  }

  private record Begun(Injection injection, String phase, long start) {}

  private final Testbed testbed;
  private final Workload workload;
  private final Reads reads;
  private final Http http;
  private final History history;
  private final SplittableRandom seeds;
  private final List<FaultKind> kinds;
  private final List<FaultKind> deck = new ArrayList<>();

  Nemesis(
      Testbed testbed,
      Workload workload,
      Reads reads,
      Http http,
      History history,
      List<FaultKind> kinds) {
    this.testbed = testbed;
    this.workload = workload;
    this.reads = reads;
    this.http = http;
    this.history = history;
    this.kinds = kinds;
    seeds = new SplittableRandom(~history.setup.seed());
  }

  /** Stops early if the cluster does not heal. */
 void run(long until, int leastEpisodes) throws IOException, InterruptedException {
    Optional<Machine> leader = testbed.awaitHealed(http);
    for (int n = 0; leader.isPresent() && (n < leastEpisodes || History.now() < until); n++) {
      Episode episode =
          n % 8 == 2 ? Episode.RESTART_ALL : n % 8 == 5 ? Episode.TOO_FEW : Episode.SOME;
      play(episode, leader.get(), seeds.split());
      leader = testbed.awaitHealed(http);
      History.say(leader.map(machine -> "healed; " + machine.name + " leads").orElse("not healed"));
    }
    
  }

  private void play(Episode episode, Machine leader, SplittableRandom random)
      throws IOException, InterruptedException {
    List<Machine> order = new ArrayList<>(testbed.machines);
    Collections.shuffle(order, random);
    order.getLast().backUp();
    if (random.nextInt(5) < 3) {
      Collections.swap(order, order.indexOf(leader), random.nextInt(4) == 0 ? 1 : 0);
    }
    List<Injection> injections = choose(episode, order, random);
    for (Injection injection : injections) {
      if (injection.kind == FaultKind.ROLL_BACK && !injection.victim.hasBackup()) {
        injection.victim.backUp();
        Thread.sleep(3000);
      }
    }
    boolean together = episode != Episode.SOME || random.nextBoolean();
    boolean lasting = episode == Episode.SOME && random.nextInt(3) == 0;
    long hold = random.nextInt(500, random.nextBoolean() ? 4000 : 15_000);
    List<Begun> begun = new ArrayList<>();
    String phase = "";
    for (Injection injection : injections) {
      if (begun.isEmpty() || !together) {
        phase = aim(Catalog.pick(PHASES, random), order.getLast());
      }
      begun.add(new Begun(injection, phase, History.now()));
      injection.begin();
    }
    String what =
        begun.stream()
            .map(
                b ->
                    b.injection().kind.label()
                        + " "
                        + name(b.injection().victim, leader)
                        + " in "
                        + b.phase())
            .collect(Collectors.joining(", "));
    History.say(episode + (lasting ? ", until a new job commits: " : ": ") + what);
    hold(injections, hold, lasting, what);
    List<Fault> faults = new ArrayList<>();
    for (Begun fault : begun) {
      Injection injection = fault.injection();
      boolean landed = injection.end();
      faults.add(
          new Fault(
              injection.kind.label(),
              name(injection.victim, leader),
              fault.phase(),
              fault.start(),
              History.now(),
              landed,
              false));
    }
    History.say("repaired");
    if (episode == Episode.SOME) {
      faults.forEach(history::add);
    } else {
      String targets =
          faults.stream().map(f -> f.kind() + " " + f.target()).collect(Collectors.joining(", "));
      history.add(
          new Fault(
              episode.name().toLowerCase(Locale.ROOT),
              targets,
              phase,
              faults.getFirst().start(),
              History.now(),
              faults.stream().allMatch(Fault::landed),
              episode == Episode.TOO_FEW));
    }
  }

  private List<Injection> choose(Episode episode, List<Machine> order, SplittableRandom random) {
    List<FaultKind> chosen =
        switch (episode) {
          case SOME -> random.nextInt(5) == 0 ? List.of(draw()) : twoKinds(random);
          case RESTART_ALL -> {
            int wiped = random.nextInt(3);
            yield IntStream.range(0, order.size())
                .mapToObj(i -> i < wiped ? FaultKind.WIPE : FaultKind.KILL)
                .toList();
          }
          case TOO_FEW -> {
            List<FaultKind> gentle =
                Stream.of(FaultKind.KILL, FaultKind.PAUSE, FaultKind.ISOLATE, FaultKind.FILL)
                    .filter(kind -> testbed.confined || !kind.needsConfinement())
                    .toList();
            yield Collections.nCopies(
                order.size() - random.nextInt(3), Catalog.pick(gentle, random));
          }
        };
    List<Injection> injections = new ArrayList<>();
    for (int i = 0; i < chosen.size(); i++) {
      Machine victim = order.get(i);
      List<Machine> others =
          order.subList(episode == Episode.SOME ? chosen.size() : 0, order.size());
      injections.add(
          new Injection(
              chosen.get(i),
              victim,
              others.stream().filter(m -> !m.equals(victim)).toList(),
              random.split()));
    }
    return injections;
  }

  private List<FaultKind> twoKinds(SplittableRandom random) {
    FaultKind first = draw();
    return List.of(first, random.nextInt(3) == 0 ? first : draw());
  }

  /** Deals the kinds from a shuffled deck, so that a short run meets many. */
  private FaultKind draw() {
    if (deck.isEmpty()) {
      deck.addAll(kinds);
      Collections.shuffle(deck, seeds);
    }
    return deck.removeLast();
  }

  /** Waits for a job to report the phase, and after a while takes any. Returns the phase seen. */
  private String aim(String wanted, Machine witness) throws InterruptedException {
    long start = History.now();
    while (History.now() < start + 20_000) {
      for (String job : workload.openJobs()) {
        Optional<String> phase = reads.report(job, witness.address);
        if (phase.isPresent() && (phase.get().equals(wanted) || History.now() > start + 8000)) {
          return phase.get();
        }
      }
      Thread.sleep(15);
    }
    return "idle";
  }

  private void hold(List<Injection> injections, long millis, boolean untilCommit, String what)
      throws IOException, InterruptedException {
    long start = History.now();
    boolean owed = injections.stream().allMatch(injection -> injection.kind.isOutage());
    while (History.now() < start + millis || (untilCommit && !workload.committedSince(start))) {
      if (History.now() > start + (owed ? STALL.toMillis() : STALL.toMillis() / 3)) {
        String stall =
            "no new job committed in %d s of %s".formatted((History.now() - start) / 1000, what);
        if (owed) {
          history.add(new Violation(Rule.STUCK, stall));
        } else {
          History.say(stall);
        }
        return;
      }
      for (Injection injection : injections) {
        injection.sustain();
      }
      Thread.sleep(250);
    }
  }

  private static String name(Machine machine, Machine leader) {
    return machine.name + (machine.equals(leader) ? " (leader)" : "");
  }
}
