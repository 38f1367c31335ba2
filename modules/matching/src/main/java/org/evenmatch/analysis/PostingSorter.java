package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.evenmatch.table.HashSpan;

/**
 * Sorts pairs of a key and a value, whose keys lie about evenly in a span. They are dealt into bins
 * as they come. One more pass over a bin, which fits the cache, leaves few pairs out of order.
 */
final class PostingSorter {
  /** The most heap for a pair in a list that has just grown, and again while its bin is sorted. */
  private static final int PAIR_BYTES = 24;

  private static final int BIN_BITS = 8;
  private static final int FEW = 16;

  private final long firstKey;
  private final int binShift;
  private final LongArrayList[] bins = new LongArrayList[1 << BIN_BITS];
  private long size;
  private int largestBin;

  // The bin that is being read.
  private long[] keys = {};
  private long[] values = {};
  private int bin = -1;
  private int at;
  private int end;

  PostingSorter(HashSpan span) {
    firstKey = span.first();
    binShift =
        Math.max(0, Long.SIZE - BIN_BITS - Long.numberOfLeadingZeros(span.last() - firstKey));
    Arrays.setAll(bins, _ -> new LongArrayList(0));
  }

  void add(long key, long value) {
    LongArrayList pairs = bins[(int) ((key - firstKey) >>> binShift)];
    pairs.add(key);
    pairs.add(value);
    size++;
    largestBin = Math.max(largestBin, pairs.size() / 2);
  }

  long heapBytes() {
    return PAIR_BYTES * (size + largestBin);
  }

  long size() {
    return size;
  }

  /** Goes to the next pair in order, if there is one. None may be added from now on. */
  boolean next() {
    at++;
    while (at >= end) {
      if (bin == bins.length - 1) {
        return false;
      }
      sort(bins[++bin]);
    }
    return true;
  }

  long key() {
    return keys[at];
  }

  long value() {
    return values[at];
  }

  private void sort(LongArrayList list) {
    long[] pairs = list.elements();
    at = 0;
    end = list.size() / 2;
    if (end == 0) {
      return;
    }
    keys = LongArrays.ensureCapacity(keys, end, 0);
    values = LongArrays.ensureCapacity(values, end, 0);
    int bits = Math.min(binShift, Integer.SIZE - Integer.numberOfLeadingZeros(end));
    int shift = binShift - bits;
    int[] ends = new int[1 << bits];
    for (int pair = 0; pair < end; pair++) {
      ends[(int) ((pairs[2 * pair] - firstKey) >>> shift) & (ends.length - 1)]++;
    }
    for (int slot = 0, sum = 0; slot < ends.length; slot++) {
      sum += ends[slot];
      ends[slot] = sum - ends[slot];
    }
    for (int pair = 0; pair < end; pair++) {
      int to = ends[(int) ((pairs[2 * pair] - firstKey) >>> shift) & (ends.length - 1)]++;
      keys[to] = pairs[2 * pair];
      values[to] = pairs[2 * pair + 1];
    }
    for (int slot = 0, start = 0; slot < ends.length; start = ends[slot++]) {
      if (ends[slot] - start > FEW) {
        LongArrays.quickSort(keys, values, start, ends[slot]);
      }
    }
    insertAll();
    list.clear();
    list.trim();
  }

  private void insertAll() {
    for (int next = 1; next < end; next++) {
      long key = keys[next];
      long value = values[next];
      int to = next;
      while (to > 0 && (keys[to - 1] > key || (keys[to - 1] == key && values[to - 1] > value))) {
        keys[to] = keys[to - 1];
        values[to] = values[to - 1];
        to--;
      }
      keys[to] = key;
      values[to] = value;
    }
  }
}
