package org.evenmatch.score.listed;

/**
 * A measure of two lists, which is that of their most similar values. It remembers recent results,
 * so other fields and other rows with the same lists share the work.
 */
abstract class ListSimilarity {
  private static final int MEMO_SLOTS = 1024;

  final Lists lists;

  /** The lowest threshold that it serves. Similarities below are all alike. */
  final double least;

  /** The highest. Similarities from there on are all alike. */
  final double enough;

  /** Keys, each followed by the bits of its similarity. */
  private final long[] memo = new long[2 * MEMO_SLOTS];

  ListSimilarity(Lists lists, double least, double enough) {
    this.lists = lists;
    this.least = least;
    this.enough = enough;
  }

  /** Drops pairs of lists that a cheap bound keeps below {@link #least}. It comes first. */
  abstract long candidates(int[] left, int[] right, long pairs);

  /** Whether a list costs so much that a search for an equal one in other rows and fields pays. */
  abstract boolean paysToSearch();

  abstract double measure(int one, int other);

  final double of(int one, int other) {
    long key = (lists.epoch() + Math.min(one, other)) << Lists.BITS | Math.max(one, other);
    // A small block's lists have nearby numbers, and so its slots lie together in the cache.
    int slot = 2 * ((Math.max(one, other) + 23 * Math.abs(one - other)) & (MEMO_SLOTS - 1));
    if (memo[slot] != key) {
      memo[slot + 1] = Double.doubleToRawLongBits(measure(one, other));
      memo[slot] = key;
    }
    return Double.longBitsToDouble(memo[slot + 1]);
  }
}
