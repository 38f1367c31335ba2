package org.evenmatch.job;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * The blocking keys of some rows, as 128-bit hashes of the rule's position and the values.
 *
 * <p>Row r has the keys {@code rowStarts[r]} up to {@code rowStarts[r + 1]}, each once, sorted by
 * (rule, high, low) as signed numbers. A pair belongs to the first key that its records share in
 * this order, unless they share a key whose block is split.
 *
 * @param combinations which combination of its rule's list elements each key is
 * @param textNumbers each key's number in {@code texts}
 * @param texts the bytes that the keys are the hashes of, rule after rule. A text of over {@link
 *     #MOST_TEXT_BYTES} is left empty. Only the first {@link #MOST_TEXTS} are there; {@link
 *     PreparedChunk#keyText} makes the others.
 * @param keyedRows for each rule, the rows that it gives a key
 */
public record Keys(
    int[] rowStarts,
    int[] rules,
    int[] combinations,
    long[] high,
    long[] low,
    int[] textNumbers,
    Texts texts,
    int[] keyedRows) {
  public static final int MOST_TEXT_BYTES = 63;
  public static final int MOST_TEXTS = 1 << 16;

  /** Text t is the bytes {@code starts[t]} up to {@code starts[t + 1]}. */
  public record Texts(byte[] bytes, int[] starts) {
    public int size() {
      return starts.length - 1;
    }
  }

  /** Which of so many equal ranges of hashes a key is in: its bucket, or its shard of buckets. */
  public static int range(long high, int ranges) {
    return (int) Math.unsignedMultiplyHigh(high, ranges);
  }

  int compare(int one, int other) {
    int byHigh = Long.compare(high[one], high[other]);
    return byHigh != 0 ? byHigh : Long.compare(low[one], low[other]);
  }

  /** Swaps two keys of one rule. */
  void swap(int one, int other) {
    IntArrays.swap(combinations, one, other);
    IntArrays.swap(textNumbers, one, other);
    LongArrays.swap(high, one, other);
    LongArrays.swap(low, one, other);
  }
}
