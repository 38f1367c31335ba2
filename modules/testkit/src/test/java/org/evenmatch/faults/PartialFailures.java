package org.evenmatch.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.evenmatch.faults.Violation.Rule;

/**
 * Episodes in which a node runs on, while its disk fails or its link works for some traffic only.
 * Each lasts until the cluster has found its way around the fault, and shows that in its status.
 */
final class PartialFailures {
  private record Case(FaultKind kind, boolean onLeader) {}

  private final Testbed testbed;
  private final Workload workload;
  private final History history;
  private final Duration limit;
  private final SplittableRandom random;
  private final List<Case> cases = new ArrayList<>();

  /** A new job must commit, and older ones end, within {@code limit} of a fault's start. */
  PartialFailures(
      Testbed testbed, Workload workload, History history, List<FaultKind> kinds, Duration limit) {
    this.testbed = testbed;
    this.workload = workload;
    this.history = history;
    this.limit = limit;
    random = new SplittableRandom(history.setup.seed());
    for (FaultKind kind : kinds) {
      if (kind == FaultKind.SLOW && !Delay.available()) {
        History.say("NOTICE: skipping slow links, which need vde_switch and wirefilter");
      } else if (kind.partial()) {
        cases.add(new Case(kind, kind != FaultKind.RAFT_CUT));
      }
      if (kind == FaultKind.LARGE_PACKETS || (kind.partial() && kind.needsLoopDevices())) {
        cases.add(new Case(kind, false));
      }
    }
    Collections.shuffle(cases, random);
  }

  boolean any() {
    return !cases.isEmpty();
  }

  /** Plays the cases in turn. */
  void play(Machine leader) throws IOException, InterruptedException {
    Collections.rotate(cases, 1);
    play(cases.getFirst(), leader);
  }

  /** Plays a case of this kind, if the run and this machine allow it. */
  void play(FaultKind kind, Machine leader) throws IOException, InterruptedException {
    Optional<Case> wanted = cases.stream().filter(each -> each.kind == kind).findFirst();
    if (wanted.isPresent()) {
      play(wanted.get(), leader);
    }
  }

  private void play(Case next, Machine leader) throws IOException, InterruptedException {
    List<Machine> others = new ArrayList<>(testbed.machines);
    others.remove(leader);
    Machine voter = Catalog.pick(others.stream().filter(machine -> machine.votes).toList(), random);
    Machine victim =
        next.onLeader
            ? leader
            : next.kind == FaultKind.RAFT_CUT ? voter : Catalog.pick(others, random);
    List<Machine> victims =
        next.kind == FaultKind.PORT_CUT ? List.of(victim, voter) : List.of(victim);
    List<Machine> rest = testbed.machines.stream().filter(m -> !victims.contains(m)).toList();
    List<Injection> injections =
        victims.stream().map(one -> new Injection(next.kind, one, rest, random)).toList();
    String target = Nemesis.name(victim, leader);
    String what = next.kind.label() + " " + target;
    History.say("PARTIAL: " + what);

    long start = History.now();
    List<String> older = workload.openJobs();
    for (Injection injection : injections) {
      injection.begin();
    }
    var deadline = new Deadline(history, limit, what);
    if (deadline.await("a new job commits", workload.startJob()::isDone)) {
      checkStatus(next.kind, victim, deadline, what);
      deadline.await("the older jobs end", () -> Collections.disjoint(older, workload.openJobs()));
    }
    if (next.kind.needsLoopDevices()) {
      deadline.await("batches are merged", () -> workload.mergedSince(deadline.start));
    }
    boolean landed = true;
    for (Injection injection : injections) {
      landed &= injection.end();
    }
    History.say("repaired");
    history.add(new Fault(next.kind.label(), target, "unknown", start, History.now(), landed));
  }

  private void checkStatus(FaultKind kind, Machine victim, Deadline deadline, String what)
      throws IOException, InterruptedException {
    if (kind != FaultKind.RAFT_CUT) {
      deadline.await("the status shows it down", () -> testbed.countsAsDown(victim));
    } else if (testbed.passesForVoter(victim)) {
      history.add(
          new Violation(
              Rule.WRONG_STATUS,
              "`cluster status --wait` passes, with a commit missed by " + what));
    }
  }
}
