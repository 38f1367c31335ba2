package org.evenmatch.execution.coordinator;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.task.Task;

/**
 * How much of a small run the leader does in its own process. All times are planned nanoseconds.
 * See journal/no-machine-holds-a-round-up.md.
 *
 * @param threads those that it can spare, which may be none
 * @param slots the tasks of a stage that it runs at once
 * @param detour what it costs to send a stage to workers: polls, synced files and the slowest one
 */
record LeadersShare(int threads, int slots, double detour) {
  /** Beyond this much of one stage for a thread, more threads always pay. */
  static final double HEAVY_NANOS = 200e6;

  private static final double LEAST_DETOUR = 10e6;
  private static final double MOST_DETOUR = 100e6;
  private static final double DETOUR_PER_MEMBER = 0.25e6;
  private static final double LEAST_NANOS_PER_THREAD = 100e6;

  /** For a leader that has no time to spare, and for runs that nobody waits for. */
  static final LeadersShare LEAST = new LeadersShare(0, 0, LEAST_DETOUR);

  /** A leader that is spared from tasks keeps a thread for the log and for its callers. */
  static LeadersShare of(int threads, boolean computes, int members) {
    int spare = computes ? threads : threads - 1;
    return spare == 0
        ? LEAST
        : new LeadersShare(
            spare,
            Scheduler.slots(threads),
            Math.clamp(members * DETOUR_PER_MEMBER, LEAST_DETOUR, MOST_DETOUR));
  }

  /** The work of a whole run that each of the leader's threads takes before workers are used. */
  double nanosPerThread() {
    return Math.max(LEAST_NANOS_PER_THREAD, 2 * detour);
  }

  /**
   * Whether a stage ends no later here than on so many threads of workers.
   *
   * @param ahead the work of other runs that these threads have now
   */
  boolean isSooner(List<? extends Task<?>> tasks, int otherThreads, double ahead) {
    DoubleSummaryStatistics costs = tasks.stream().mapToDouble(Task::cost).summaryStatistics();
    if (costs.getSum() <= LEAST_DETOUR || threads == 0) {
      return costs.getSum() <= LEAST_DETOUR;
    }
    // Most tasks wait for other nodes far longer than they compute, and hold their slots meanwhile.
    double queued = (Math.ceilDiv(tasks.size(), slots) - 1) * detour / 2;
    double here = Math.max(costs.getMax() + queued, (costs.getSum() + ahead) / threads);
    double there = Math.max(costs.getMax(), costs.getSum() / Math.max(1, otherThreads));
    return here <= Math.min(HEAVY_NANOS, there + detour);
  }
}
