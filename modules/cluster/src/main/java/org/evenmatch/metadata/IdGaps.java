package org.evenmatch.metadata;

import java.util.concurrent.ThreadLocalRandom;

/**
 * How far numbers skip where a history may have forked, so that it gives out none that the other
 * side has. Neither side knows how far the other has come, and both may skip from the same number,
 * so each step is drawn from a wide range. See journal/ids-without-clocks.md.
 *
 * <p>A step is drawn before it is logged or stored, never while a command is applied.
 */
public final class IdGaps {
  /**
   * The latest number of a run, and the latest position.
   *
   * @param run has at most 18 digits
   * @param position is below 2^53, as JSON clients hold it
   */
  public record Numbers(long run, long position) {
    /** For a start or a restore. There is room for 800,000. */
    public Numbers skipped() {
      return new Numbers(run + step(RUN_RANGE), position + step(RUN_RANGE / RUNS_A_POSITION));
    }

    /**
     * For a forced start, which must also be above the other side: above 100 restarts of it, and,
     * by the generation, above any earlier recovery that a node knows of.
     */
    Numbers forced(long generation) {
      return new Numbers(
              Math.max(run + FORCED_RUNS, generation),
              Math.max(position + FORCED_RUNS / RUNS_A_POSITION, generation / RUNS_A_POSITION))
          .skipped();
    }
  }

  private static final long RUN_RANGE = 1_000_000_000_000L;
  private static final long FORCED_RUNS = 100 * RUN_RANGE;
  private static final long RUNS_A_POSITION = 100;

  private IdGaps() {}

  /** The number after which publications go on. Below 2^53, there is room for 10,000 such steps. */
  public static long publicationsAfter(long number) {
    return number + step(RUN_RANGE);
  }

  /** Its least value is more than a history uses without a step of its own. */
  private static long step(long range) {
    return ThreadLocalRandom.current().nextLong(range / 10, range);
  }
}
