package org.evenmatch.schedule;

import java.util.Comparator;
import java.util.List;

/**
 * The order in which small runs take workers. The first ones have compiled code and prepared
 * blocks, so it changes only when a worker is silent or has been slower than its peers for long.
 */
public final class Roster {
  /** A stage with fewer tasks says nothing about who is slow. */
  static final int LEAST_TASKS = 3;

  /** One stall, or a newcomer's first cold tasks, count for no more than this ratio. */
  private static final double MOST_RATIO = 2;

  private static final double SLOW_RATIO = 1.4;
  private static final double WEIGHT = 1.0 / 16;
  private static final long ABSENT_NANOS = 2 * LateTasks.SIGN_NANOS;

  private final WorkerTable workers;
  private long demotions;

  Roster(WorkerTable workers) {
    this.workers = workers;
  }

  /** These workers in the given order, but with the slow ones last, and then the silent ones. */
  public List<String> rank(List<String> ids, long now) {
    // One that has not called a new leader when most have was probably lost with the last.
    boolean mostHeard =
        2 * ids.stream().map(workers::find).filter(it -> it != null && it.sequence != 0).count()
            > ids.size();
    Comparator<WorkerState> order =
        Comparator.comparing((WorkerState worker) -> mostHeard && worker.sequence == 0)
            .thenComparing(order(now));
    return ids.stream()
        .sorted(Comparator.comparing(workers::find, Comparator.nullsLast(order)))
        .toList();
  }

  Comparator<WorkerState> order(long now) {
    return Comparator.comparing(
            (WorkerState worker) -> worker.unresponsive || worker.overdue(now) > ABSENT_NANOS)
        .thenComparingLong(worker -> worker.demotion);
  }

  /** Notes that a task took so many times as long as is usual in its stage. */
  void took(WorkerState worker, double ratio) {
    worker.lag += WEIGHT * (Math.log(Math.clamp(ratio, 1 / MOST_RATIO, MOST_RATIO)) - worker.lag);
    if (worker.lag > Math.log(SLOW_RATIO)) {
      worker.lag = 0;
      worker.demotion = ++demotions;
    }
  }
}
