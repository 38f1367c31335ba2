package org.evenmatch.analysis;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;

/** Numbers 128-bit keys in the order in which they first appear, and counts them. */
final class KeyTable {
  private int[] slots = new int[16];
  private int mask;
  private long[] keys = new long[16];
  private int[] counts = new int[8];
  private int size;

  /** Empties the table and makes room for {@code capacity} additions. */
  void reset(int capacity) {
    int slotCount = Integer.highestOneBit(capacity + capacity / 2 + 1) * 2;
    if (slots.length < slotCount) {
      slots = new int[slotCount];
    }
    if (counts.length < capacity) {
      keys = new long[2 * (capacity + capacity / 8)];
      counts = new int[keys.length / 2];
    }
    Arrays.fill(slots, 0, slotCount, 0);
    mask = slotCount - 1;
    size = 0;
  }

  /** Counts the key that stands at an offset, and returns its number. */
  int add(byte[] bytes, int offset) {
    long high = ByteReader.longAt(bytes, offset);
    long low = ByteReader.longAt(bytes, offset + Long.BYTES);
    for (int slot = (int) low & mask; ; slot = (slot + 1) & mask) {
      int number = slots[slot] - 1;
      if (number < 0) {
        keys[2 * size] = high;
        keys[2 * size + 1] = low;
        counts[size] = 1;
        slots[slot] = ++size;
        return size - 1;
      }
      if (keys[2 * number] == high && keys[2 * number + 1] == low) {
        counts[number]++;
        return number;
      }
    }
  }

  int size() {
    return size;
  }

  int count(int number) {
    return counts[number];
  }

  long high(int number) {
    return keys[2 * number];
  }

  long low(int number) {
    return keys[2 * number + 1];
  }
}
