package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Waits;

/**
 * One value is the other or its first words. The index hashes each <i>beginning</i> of each value
 * once, so a join reads no text until a beginning passes the other side's filter.
 */
record FirstWordsMeasure(int firstLevel) implements Measure<FirstWordsMeasure.Index> {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;
  private static final long SPACES = 0x2020202020202020L;

  /**
   * @param beginnings for each value, a hash of its text up to each space, and last up to its end
   * @param wholes has the last of each value's hashes
   */
  record Index(Dictionary values, Postings beginnings, HashFilter wholes) {}

  @Override
  public Index index(Dictionary values) {
    int[] starts = new int[values.size() + 1];
    IntArrayList hashes = new IntArrayList(values.size() + values.start(values.size()) / 6);
    HashFilter wholes = new HashFilter(4 * values.size());
    for (int value = 0; value < values.size(); value++) {
      addBeginnings(values.bytes(), values.start(value), values.end(value), hashes);
      starts[value + 1] = hashes.size();
      wholes.add(hashes.topInt());
    }
    return new Index(values, new Postings(starts, hashes.toIntArray()), wholes);
  }

  private static void addBeginnings(byte[] text, int from, int to, IntArrayList hashes) {
    long before = 0;
    for (int at = from; ; at += Long.BYTES) {
      long bytes = at < to ? ByteReader.wordAt(text, at, to) : 0;
      long other = bytes ^ SPACES;
      for (long spaces = ~((other & LOW_BITS) + LOW_BITS | other | LOW_BITS);
          spaces != 0;
          spaces &= spaces - 1) {
        hashes.add((int) mix(before, bytes & ((Long.lowestOneBit(spaces) >>> 7) - 1)));
      }
      before = mix(before, bytes);
      if (to - at < Long.BYTES) {
        hashes.add((int) before);
        return;
      }
    }
  }

  private static long mix(long before, long bytes) {
    long sum = before + bytes;
    return sum * MULTIPLIER ^ Math.unsignedMultiplyHigh(sum, MULTIPLIER);
  }

  @Override
  public long heapBytes(Index index) {
    return index.beginnings.heapBytes() + index.wholes.heapBytes();
  }

  @Override
  public void join(Index left, Index right, HitSink hits) {
    findBeginnings(left, right, true, hits);
    findBeginnings(
        right, left, false, (longer, shorter, level) -> hits.add(shorter, longer, level));
  }

  private void findBeginnings(Index longer, Index shorter, boolean withEqual, HitSink hits) {
    int[] starts = longer.beginnings.starts();
    int[] hashes = longer.beginnings.members();
    for (int at = 0, value = 0, end = -1, passed = 0; at < hashes.length; at++) {
      if (shorter.wholes.mayHave(hashes[at])) {
        for (; starts[value + 1] <= at; value++) {
          passed = starts[value + 1];
          end = longer.values.end(value) - 1;
        }
        int found = -1;
        if (at + 1 < starts[value + 1]) {
          Waits.checkInterrupt();
          end = spaceAfter(longer.values.bytes(), end, at + 1 - passed);
          passed = at + 1;
          found = shorter.values.find(longer.values.bytes(), longer.values.start(value), end);
        } else if (withEqual) {
          found = shorter.values.find(longer.values, value);
        }
        if (found >= 0) {
          hits.add(value, found, firstLevel);
        }
      }
    }
  }

  /** Where the last of so many spaces after a place is. */
  private static int spaceAfter(byte[] text, int place, int spaces) {
    int at = place;
    for (int left = spaces; left > 0; ) {
      left -= text[++at] == ' ' ? 1 : 0;
    }
    return at;
  }

  @Override
  public double cost(double length) {
    return 0;
  }
}
