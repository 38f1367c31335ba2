package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Numbers 128-bit keys in the order in which they first appear, and counts them. */
public final class KeyTable {
  /** A table starts no larger than this, as a million entries may have one key. */
  private static final int FIRST_SLOTS = 1 << 15;

  private int[] slots = new int[16];
  private int mask;
  private long[] keys = new long[16];
  private int[] counts = new int[8];
  private int size;

  /** Empties the table for about so many additions. */
  public void reset(int additions) {
    size = 0;
    resize(Math.min(FIRST_SLOTS, Integer.highestOneBit(additions + 1) * 4));
  }

  /** Counts a key, and returns its number. */
  public int add(long high, long low) {
    for (int slot = (int) low & mask; ; slot = (slot + 1) & mask) {
      int number = slots[slot] - 1;
      if (number < 0) {
        keys[2 * size] = high;
        keys[2 * size + 1] = low;
        counts[size] = 1;
        slots[slot] = ++size;
        if (2 * size > mask) {
          resize(2 * (mask + 1));
        }
        return size - 1;
      }
      if (keys[2 * number] == high && keys[2 * number + 1] == low) {
        counts[number]++;
        return number;
      }
    }
  }

  /** Keeps up to so many of the keys that came more than once, commonest first. */
  void keepCommonest(int most) {
    int[] kept = IntStream.range(0, size).filter(number -> counts[number] > 1).toArray();
    IntArrays.stableSort(kept, (a, b) -> Integer.compare(counts[b], counts[a]));
    long[] oldKeys = keys.clone();
    int[] oldCounts = counts.clone();
    size = Math.min(most, kept.length);
    for (int number = 0; number < size; number++) {
      System.arraycopy(oldKeys, 2 * kept[number], keys, 2 * number, 2);
      counts[number] = oldCounts[kept[number]];
    }
    resize(mask + 1);
  }

  int size() {
    return size;
  }

  int count(int number) {
    return counts[number];
  }

  public long high(int number) {
    return keys[2 * number];
  }

  public long low(int number) {
    return keys[2 * number + 1];
  }

  private void resize(int slotCount) {
    if (slots.length < slotCount) {
      slots = new int[slotCount];
      keys = Arrays.copyOf(keys, slotCount);
      counts = Arrays.copyOf(counts, slotCount / 2);
    }
    Arrays.fill(slots, 0, slotCount, 0);
    mask = slotCount - 1;
    for (int number = 0; number < size; number++) {
      int slot = (int) low(number) & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = number + 1;
    }
  }
}
