package org.evenmatch.score.listed;

/**
 * A measure of two lists, which is that of their most similar values. It remembers recent results,
 * so other thresholds, other fields and other rows with the same lists share the work.
 */
abstract class Similarity {
  private static final int MEMO_BITS = 10;

  final Lists lists;

  /** The measure's highest threshold in the job. Similarities from there on are all alike. */
  final double enough;

  private final long[] keys = new long[1 << MEMO_BITS];

  /** For each key, a lower and an upper bound. */
  private final double[] bounds = new double[2 << MEMO_BITS];

  Similarity(Lists lists, double enough) {
    this.lists = lists;
    this.enough = enough;
  }

  /** Drops pairs that a cheap bound keeps below a threshold. Call it before {@link #reaches}. */
  abstract long candidates(int[] left, int[] right, long pairs, double threshold);

  /**
   * The similarity, or any number below {@code least} if it is below that, or any from {@link
   * #enough} on if it reaches that.
   */
  abstract double measure(int one, int other, double least);

  /** A result is also worked out for the later questions with thresholds down to {@code least}. */
  final boolean reaches(int one, int other, double threshold, double least) {
    long key = (lists.epoch() + Math.min(one, other)) << Lists.BITS | Math.max(one, other);
    int slot = (int) ((key * 0x9E3779B97F4A7C15L) >>> -MEMO_BITS);
    if (keys[slot] != key || (bounds[2 * slot] < threshold && bounds[2 * slot + 1] >= threshold)) {
      double found = measure(one, other, least);
      keys[slot] = key;
      bounds[2 * slot] = found < least ? Double.NEGATIVE_INFINITY : found;
      bounds[2 * slot + 1] = found < least ? Math.nextDown(least) : found;
    }
    return bounds[2 * slot] >= threshold;
  }
}
