package org.evenmatch.faults;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The operations on one job, and what they tell of its state. */
record JobHistory(Op run, List<Op> ops) {
  static final String COMMITTED = "committed";
  static final String CANCELLED = "cancelled";
  static final String FAILED = "failed";

  static List<JobHistory> of(List<Op> all) {
    Map<String, List<Op>> byJob = all.stream().collect(Collectors.groupingBy(op -> op.job));
    return all.stream()
        .filter(op -> op.kind == Op.Kind.RUN && op.ok())
        .map(run -> new JobHistory(run, byJob.get(run.job)))
        .toList();
  }

  /** The states that the job may have been in, given this answer. Empty if it tells nothing. */
  static Set<String> states(Op op) {
    return switch (op.kind) {
      case REPORT -> op.ok() ? Set.of(op.state) : Set.of();
      case PAIRS, ENTITIES ->
          op.ok() || (op.digest != null && op.digest.rows() > 0) ? Set.of(COMMITTED) : Set.of();
      case VERIFY -> op.ok() ? Set.of(COMMITTED) : Set.of();
      case WAIT ->
          op.ok() ? Set.of(COMMITTED) : op.exit == 4 ? Set.of(FAILED, CANCELLED) : Set.of();
      case CANCEL ->
          op.ok() ? Set.of(FAILED, CANCELLED) : op.exit == 2 ? Set.of(COMMITTED) : Set.of();
      default -> Set.of();
    };
  }

  static boolean showsEnd(Op op) {
    return !Collections.disjoint(states(op), Set.of(COMMITTED, CANCELLED, FAILED));
  }

  String id() {
    return run.job;
  }

  /** The first answer that showed the job ended. */
  Optional<Op> ending() {
    return ops.stream().filter(JobHistory::showsEnd).min(Comparator.comparingLong(op -> op.end));
  }

  /** The last moment at which the job is known not to have ended. */
  long lastSeenRunning() {
    return ops.stream()
        .filter(op -> op.kind == Op.Kind.REPORT && op.ok() && !showsEnd(op))
        .mapToLong(op -> op.start)
        .max()
        .orElse(run.end);
  }

  boolean committed() {
    return ops.stream().anyMatch(op -> states(op).contains(COMMITTED));
  }

  /** Whether an operation of this kind began by that time, whatever became of it. */
  boolean asked(Op.Kind kind, long time) {
    return ops.stream().anyMatch(op -> op.kind == kind && op.start <= time);
  }

  /** Whether a drop was confirmed before that time. */
  boolean dropped(long time) {
    return ops.stream().anyMatch(op -> op.kind == Op.Kind.DROP_JOB && op.ok() && op.end < time);
  }

  Optional<Op> fullRead() {
    return ops.stream().filter(Op::readsAllPairs).findFirst();
  }
}
