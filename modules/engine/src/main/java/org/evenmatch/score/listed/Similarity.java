package org.evenmatch.score.listed;

/**
 * A measure of two lists, which is that of their most similar values. It remembers recent results,
 * so other fields and other rows with the same lists share the work.
 */
abstract class Similarity {
  private static final int MEMO_BITS = 10;

  final Lists lists;

  /** The lowest threshold that it serves. Similarities below are all alike. */
  final double least;

  /** The highest. Similarities from there on are all alike. */
  final double enough;

  /** Keys, each followed by the bits of its similarity. */
  private final long[] memo = new long[2 << MEMO_BITS];

  Similarity(Lists lists, double least, double enough) {
    this.lists = lists;
    this.least = least;
    this.enough = enough;
  }

  /** Drops pairs of lists that a cheap bound keeps below {@link #least}. It comes first. */
  abstract long candidates(int[] left, int[] right, long pairs);

  abstract double measure(int one, int other);

  final double of(int one, int other) {
    long key = (lists.epoch() + Math.min(one, other)) << Lists.BITS | Math.max(one, other);
    int slot = 2 * (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - MEMO_BITS));
    if (memo[slot] != key) {
      memo[slot + 1] = Double.doubleToRawLongBits(measure(one, other));
      memo[slot] = key;
    }
    return Double.longBitsToDouble(memo[slot + 1]);
  }
}
