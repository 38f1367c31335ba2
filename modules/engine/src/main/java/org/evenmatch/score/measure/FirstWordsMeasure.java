package org.evenmatch.score.measure;

import java.util.BitSet;
import org.evenmatch.base.Waits;

/** One value is the other or its first words, as a hash join of each value's beginnings. */
record FirstWordsMeasure(int firstLevel) implements Measure<FirstWordsMeasure.Index> {
  /** The values, and the lengths in bytes that occur among them. */
  record Index(Dictionary values, BitSet lengths) {}

  @FunctionalInterface
  private interface Found {
    void accept(int longer, int shorter);
  }

  @Override
  public Index index(Dictionary values) {
    BitSet lengths = new BitSet();
    for (int value = 0; value < values.size(); value++) {
      lengths.set(values.end(value) - values.start(value));
    }
    return new Index(values, lengths);
  }

  @Override
  public long heapBytes(Index index) {
    return index.lengths.size() / Byte.SIZE;
  }

  @Override
  public void join(Index left, Index right, HitSink hits) {
    findBeginnings(left.values, right, (longer, shorter) -> hits.add(longer, shorter, firstLevel));
    findBeginnings(right.values, left, (longer, shorter) -> hits.add(shorter, longer, firstLevel));
  }

  private static void findBeginnings(Dictionary values, Index among, Found found) {
    byte[] bytes = values.bytes();
    for (int value = 0; value < values.size(); value++) {
      int start = values.start(value);
      int end = values.end(value);
      for (int at = start + 1; at <= end; at++) {
        if ((at == end || bytes[at] == ' ') && among.lengths.get(at - start)) {
          Waits.checkInterrupt();
          int shorter = among.values.find(bytes, start, at);
          if (shorter >= 0) {
            found.accept(value, shorter);
          }
        }
      }
    }
  }

  @Override
  public double cost(double length) {
    return 0;
  }
}
