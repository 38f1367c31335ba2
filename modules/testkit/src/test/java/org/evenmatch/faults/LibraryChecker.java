package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.evenmatch.faults.Violation.Rule;

/**
 * Checks the {@link Libraries}. Their changes are sent one after another, so a job must show the
 * records after some number of them: one that agrees with the clock and with earlier jobs.
 */
final class LibraryChecker {
  private final Libraries libraries;
  private final List<Op> changes;

  LibraryChecker(History history, String dataset) {
    libraries = new Libraries(history.setup, dataset);
    changes =
        history.ops().stream()
            .filter(op -> op.kind == Op.Kind.CHANGE || op.kind == Op.Kind.UNDO)
            .filter(op -> op.dataset.equals(dataset))
            .toList();
  }

  /** An undo is refused exactly if there is nothing to take back. */
  List<Violation> checkUndos() {
    List<Violation> found = new ArrayList<>();
    for (Op op : changes) {
      boolean refused = libraries.isRefused(op.batch);
      boolean right = op.ok() ? !refused : op.exit == 2 && (refused || op.retaken);
      if (op.kind == Op.Kind.UNDO && !right) {
        found.add(new Violation(Rule.WRONG_UNDO, "change " + op.batch + ": " + op));
      }
    }
    return found;
  }

  /** {@code judge} gives what is wrong with a job's reads, if this is its right result. */
  List<Violation> checkJobs(
      List<JobHistory> jobs, BiFunction<JobHistory, HarnessOracle.Result, List<Violation>> judge) {
    List<Violation> found = new ArrayList<>();
    Map<Op, Integer> counts = new HashMap<>();
    var oracle = new HarnessOracle();
    for (JobHistory job :
        jobs.stream().sorted(Comparator.comparingLong(job -> job.run().start)).toList()) {
      Op run = job.run();
      int least = (int) changes.stream().filter(op -> op.end < run.start).count();
      for (Map.Entry<Op, Integer> other : counts.entrySet()) {
        least = other.getKey().end < run.start ? Math.max(least, other.getValue()) : least;
      }
      long most = changes.stream().filter(op -> op.start <= run.end).count();
      List<Violation> wrong = List.of();
      for (int count = least; count <= most && !counts.containsKey(run); count++) {
        wrong = judge.apply(job, oracle.match(List.of(libraries.after(count))));
        if (wrong.isEmpty()) {
          counts.put(run, count);
        }
      }
      found.addAll(wrong);
    }
    return found;
  }
}
