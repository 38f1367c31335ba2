package org.evenmatch.result;

import org.evenmatch.record.Column;

/** Pairs as rows of {@code ids}. Each left id comes before its right one in UTF-8 byte order. */
public record PairBatch(Column ids, int[] left, int[] right, double[] scores) {
  public int size() {
    return scores.length;
  }
}
