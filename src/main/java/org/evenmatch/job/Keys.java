package org.evenmatch.job;

/**
 * The blocking keys of some rows, as 128-bit hashes of the rule's position and the values.
 *
 * <p>Row r has the keys {@code rowStarts[r]} up to {@code rowStarts[r + 1]}, each once, sorted by
 * (rule, high, low) as signed numbers. A pair belongs to the first key that its records share in
 * this order.
 */
public record Keys(int[] rowStarts, int[] rules, long[] high, long[] low) {
  /** Which of so many equal ranges of hashes a key is in: its bucket, or its shard of buckets. */
  public static int range(long high, int ranges) {
    return (int) Math.unsignedMultiplyHigh(high, ranges);
  }
}
