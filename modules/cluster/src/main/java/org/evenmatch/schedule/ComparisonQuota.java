package org.evenmatch.schedule;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/** Limits the comparisons that a worker may reach in a run by taking other workers' tasks. */
final class ComparisonQuota {
  /** Shares of the mean. */
  private static final double EQUAL_LIMIT = 1.08;

  private static final double UNEQUAL_LIMIT = 1.18;

  /** The promise of 1.25 does not cover failures, so their limit needs no slack. */
  private static final double FAILURE_LIMIT = 1.24;

  /** Leaves room for stages that are yet to come, so that their tasks seldom have to move. */
  private static final double GAIN_LIMIT = 0.18;

  /** Absent workers count in the mean, as in the report, up to this share of those present. */
  private static final double ABSENT_SHARE = 0.1;

  private static final long TIMEOUT_NANOS = 5_000_000_000L;

  private final Scheduler scheduler;
  private final Set<WorkerQueue> workers = new LinkedHashSet<>();

  /** Those that were given pairs. A later job's plan may leave many workers out. */
  private final Set<WorkerQueue> scorers = new HashSet<>();

  long comparisons;

  /** The most workers that the run uses. */
  int confinedTo = Integer.MAX_VALUE;

  /** Tasks whose comparisons are not known yet, and so are missing from the workers' charges. */
  int uncounted;

  /** Whether the workers have changed since the run's comparisons were planned. */
  boolean disturbed;

  /** Whether a stranded task has been refused since a worker with room last finished a task. */
  private boolean refusing;

  private long refusingSince;

  ComparisonQuota(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Notes that a worker has a part in the run. */
  void enlist(WorkerQueue queue, TaskState task) {
    workers.add(queue);
    if (task.comparisons > 0 || !task.counted) {
      scorers.add(queue);
    }
  }

  /** Whether pairs may move to a worker. One more with only a few would lower the mean. */
  boolean admits(WorkerQueue queue) {
    return disturbed || scorers.contains(queue);
  }

  void finished(WorkerQueue queue) {
    refusing &= exceeded(queue);
  }

  /** Whether the thief may take a task that its own worker would get done too. */
  boolean allows(WorkerQueue thief, TaskState task, boolean unequal) {
    long more = task.comparisons;
    if (more == 0) {
      return true;
    }
    return disturbed
        ? fits(thief, more, FAILURE_LIMIT)
        : admits(thief)
            && fits(thief, more, unequal && uncounted == 0 ? UNEQUAL_LIMIT : EQUAL_LIMIT)
            && thief.gained + more <= mean() * GAIN_LIMIT;
  }

  /**
   * Whether a task may also run on a second worker, whichever ends first and however far the other
   * gets. If that worker has no pairs so far, it lowers the mean.
   */
  boolean allowsRepeat(WorkerQueue helper, TaskState task) {
    if (task.counted && task.comparisons == 0) {
      return true;
    }
    long most = helper.charged + task.comparisons;
    int used = 1;
    for (WorkerQueue queue : workers) {
      most = Math.max(most, queue.charged);
      used += queue.charged > 0 && !queue.equals(helper) ? 1 : 0;
    }
    return uncounted == 0 && (double) most * used <= FAILURE_LIMIT * comparisons;
  }

  boolean exceeded(WorkerQueue queue) {
    return !fits(queue, 0, disturbed ? FAILURE_LIMIT : UNEQUAL_LIMIT);
  }

  /**
   * Whether the thief may take a task whose worker is away or stuck. The limit gives way if no
   * worker has room, or if those with room get nothing done.
   */
  boolean allowsStranded(WorkerQueue thief, TaskState task, long now) {
    long more = task.comparisons;
    if (more == 0 || fits(thief, more, FAILURE_LIMIT)) {
      return true;
    }
    if (!refusing) {
      refusing = true;
      refusingSince = now;
    }
    return now - refusingSince > TIMEOUT_NANOS
        || workers.stream()
            .noneMatch(
                queue ->
                    fits(queue, more, FAILURE_LIMIT) && queue.usable() && !queue.worker.stuck(now));
  }

  private boolean fits(WorkerQueue queue, long more, double limit) {
    return queue.charged + more <= mean() * limit;
  }

  private double mean() {
    int present = Math.clamp(scheduler.workers.usable(), 1, confinedTo);
    if (!disturbed && !scorers.isEmpty() && scorers.size() < present) {
      return (double) comparisons / scorers.size();
    }
    return comparisons / Math.clamp(workers.size(), present, present * (1 + ABSENT_SHARE));
  }
}
