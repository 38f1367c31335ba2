package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.evenmatch.faults.Violation.Rule;

/**
 * Checks that the snapshots of one data set are prefixes of one order of batches, and that this
 * order agrees with the clock. A batch whose outcome is unknown may join it at any time, or never.
 */
final class SnapshotChecker {
  private record Snapshot(Op run, Map<Integer, Integer> ranks) {
    /** Whether the other snapshot is this one, with or without later batches. */
    boolean leadsTo(Snapshot other) {
      int last = ranks.values().stream().max(Comparator.naturalOrder()).orElse(0);
      return other.ranks.entrySet().containsAll(ranks.entrySet())
          && other.ranks.entrySet().stream()
              .allMatch(e -> ranks.containsKey(e.getKey()) || e.getValue() >= last);
    }

    @Override
    public String toString() {
      return run.job + " of " + run.dataset + " with batches and ranks " + ranks;
    }
  }

  private final List<Op> batches;
  private final Consumer<Violation> found;
  private final List<Snapshot> seen = new ArrayList<>();

  SnapshotChecker(List<Op> batches, Consumer<Violation> found) {
    this.batches = batches;
    this.found = found;
  }

  /** Returns the snapshot's batches in order. */
  List<Integer> check(Op run, Map<Integer, Integer> ranks) {
    var snapshot = new Snapshot(run, ranks);
    Set<Integer> possible = new HashSet<>();
    for (Op batch : batches) {
      if (batch.ok() && batch.end < run.start && !ranks.containsKey(batch.batch)) {
        report(Rule.LOST_BATCH, snapshot + " lacks batch " + batch.batch + " " + batch);
      }
      if (batch.exit != 2 && batch.lastByte <= run.end) {
        possible.add(batch.batch);
      }
      for (Op later : batches) {
        if (batch.ok()
            && batch.end < later.lastByte
            && ranks.containsKey(later.batch)
            && ranks.getOrDefault(batch.batch, ranks.get(later.batch) + 1)
                > ranks.get(later.batch)) {
          report(
              Rule.BATCH_ORDER,
              snapshot + " does not have " + batch.batch + " before " + later.batch);
        }
      }
    }
    if (!possible.containsAll(ranks.keySet())) {
      report(Rule.FUTURE_BATCH, snapshot + " may hold only " + possible);
    }
    for (Snapshot other : seen) {
      boolean before = other.leadsTo(snapshot) && run.end >= other.run.start;
      boolean after = snapshot.leadsTo(other) && other.run.end >= run.start;
      if (!before && !after) {
        report(Rule.BATCH_ORDER, snapshot + " disagrees with " + other);
      }
    }
    seen.add(snapshot);
    return ranks.keySet().stream().sorted(Comparator.comparing(ranks::get)).toList();
  }

  private void report(Rule rule, String evidence) {
    found.accept(new Violation(rule, evidence));
  }
}
