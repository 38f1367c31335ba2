package org.evenmatch.plan;

import org.evenmatch.analysis.SizeClass;

/**
 * How finely the match pass cuts blocks, from the analysis's counts.
 *
 * @param firstHeavyClass blocks of this size class and above are split
 * @param taskPairs a task of tiles ends once it has this many pairs
 */
public record Granularity(int firstHeavyClass, int maxSubBlockSize, long taskPairs) {
  private static final int MIN_SUB_BLOCK = 32;
  private static final int MAX_SUB_BLOCK = 4096;
  private static final int TILES_PER_THREAD = 32;

  /** Each task costs the leader time, so a task takes a few tiles. */
  private static final int TASKS_PER_THREAD = 20;

  /** For a job that owns {@code pairs}, on {@code threads} compute threads in all. */
  public static Granularity of(long pairs, int threads) {
    long share = pairs / threads;
    int heavySize =
        Math.clamp(
            (long) Math.sqrt(2.0 * share / CopyBound.SHARE), SizeClass.SMALL + 1, MAX_SUB_BLOCK);
    int subBlock =
        Math.clamp(
            (long) Math.sqrt((double) share / TILES_PER_THREAD), MIN_SUB_BLOCK, MAX_SUB_BLOCK);
    return new Granularity(
        SizeClass.of(heavySize), subBlock, Math.max(1, share / TASKS_PER_THREAD));
  }
}
