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
    findBeginnings(left, right, hits);
    findBeginnings(right, left, (longer, shorter, level) -> hits.add(shorter, longer, level));
  }

  private void findBeginnings(Index longer, Index shorter, HitSink hits) {
    int[] starts = longer.beginnings.starts();
    int[] hashes = longer.beginnings.members();
    for (int at = 0, value = 0; at < hashes.length; ) {
      if (shorter.wholes.mayHave(hashes[at++])) {
        while (starts[value + 1] < at) {
          value++;
        }
        lookUp(longer, value, shorter, hits);
        at = starts[value + 1];
      }
    }
  }

  private void lookUp(Index longer, int value, Index shorter, HitSink hits) {
    byte[] bytes = longer.values.bytes();
    int start = longer.values.start(value);
    int end = longer.values.end(value);
    for (int at = start, next = longer.beginnings.starts()[value]; at <= end; at++) {
      if ((at == end || bytes[at] == ' ')
          && shorter.wholes.mayHave(longer.beginnings.members()[next++])) {
        Waits.checkInterrupt();
        int found = shorter.values.find(bytes, start, at);
        if (found >= 0) {
          hits.add(value, found, firstLevel);
        }
      }
    }
  }

  @Override
  public double cost(double length) {
    return 0;
  }
}
