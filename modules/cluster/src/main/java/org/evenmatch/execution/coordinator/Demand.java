package org.evenmatch.execution.coordinator;

import java.util.List;
import org.evenmatch.task.FlowContext;

/**
 * The work that a small run is known to have, which decides how many workers it gets.
 *
 * @param nanos the planned time of all its tasks
 */
record Demand(double nanos, long comparisons) {
  static final Demand NONE = new Demand(0, 0);
  static final Demand ALL = new Demand(Double.POSITIVE_INFINITY, 0);

  /** The guarantee on balance asks for a worker for so many. */
  static final long COMPARISONS_PER_WORKER = 200_000;

  private static final double LEAST_NANOS_PER_THREAD = 25e6;
  private static final double MOST_NANOS_PER_THREAD = 100e6;
  private static final double COST_OF_A_THREAD = 2.5e6;

  /**
   * A run that leaves the leader's process gets so many at least, so that it seldom widens twice.
   */
  private static final int FEWEST_WORKERS = 8;

  Demand max(Demand other) {
    return new Demand(Math.max(nanos, other.nanos), Math.max(comparisons, other.comparisons));
  }

  /**
   * Each thread adds calls, files and a chance of a straggler, so they grow with the work's root.
   */
  private double threads() {
    double each = Math.sqrt(nanos * COST_OF_A_THREAD);
    return Math.ceil(nanos / Math.clamp(each, LEAST_NANOS_PER_THREAD, MOST_NANOS_PER_THREAD));
  }

  /**
   * The leader alone, with some of its threads, or else the first of all workers.
   *
   * @param nanosPerOwnThread see {@link LeadersShare#nanosPerThread}
   */
  List<FlowContext.Worker> workers(
      FlowContext.Worker leader, double nanosPerOwnThread, List<FlowContext.Worker> all) {
    long count = Math.ceilDiv(comparisons, COMPARISONS_PER_WORKER);
    double threads = threads();
    if (count <= 1 && nanos <= nanosPerOwnThread * leader.threads()) {
      return List.of(
          new FlowContext.Worker(
              leader.id(),
              leader.name(),
              (int) Math.clamp(threads, 1, leader.threads()),
              leader.memory(),
              leader.memoryAlone()));
    }
    int end = 0;
    while (end < all.size() && (end < Math.max(count, FEWEST_WORKERS) || threads > 0)) {
      threads -= all.get(end++).threads();
    }
    return all.subList(0, end);
  }
}
