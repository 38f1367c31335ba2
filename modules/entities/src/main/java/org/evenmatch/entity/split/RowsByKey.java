package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntFunction;

/** Finds the records that have a key, in two sorted arrays, as most keys have only one record. */
final class RowsByKey {
  /** What each key of each record takes. */
  static final int KEY_BYTES = Long.BYTES + Integer.BYTES;

  private final long[] keys;
  private final IntList rowList;

  RowsByKey(int records, int keyCount, IntFunction<long[]> keysOf) {
    keys = new long[keyCount];
    int[] rows = new int[keys.length];
    for (int row = 0, next = 0; row < records; row++) {
      long[] own = keysOf.apply(row);
      System.arraycopy(own, 0, keys, next, own.length);
      Arrays.fill(rows, next, next + own.length, row);
      next += own.length;
    }
    it.unimi.dsi.fastutil.Arrays.quickSort(
        0,
        keys.length,
        (a, b) -> Long.compare(keys[a], keys[b]),
        (a, b) -> {
          LongArrays.swap(keys, a, b);
          IntArrays.swap(rows, a, b);
        });
    rowList = IntArrayList.wrap(rows);
  }

  IntList get(long key) {
    return rowList.subList(count(key, false), count(key, true));
  }

  /** How many keys are less than this one, or also equal. */
  private int count(long key, boolean orEqual) {
    int low = 0;
    for (int high = keys.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (keys[middle] < key || (orEqual && keys[middle] == key)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
