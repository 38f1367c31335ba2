package org.evenmatch.score.listed;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.evenmatch.base.ByteReader;
import org.evenmatch.score.measure.Dictionary;

/** Numbers distinct words from 0. A word is two longs here, so few are hashed or read again. */
final class Vocabulary {
  private static final int FIRST_CAPACITY = 256;

  /** A word of up to so many bytes is its own key, with its length in the last byte. */
  private static final int SHORT = 2 * Long.BYTES - 1;

  // Random, so that no input can be made to fill one run of slots. No number depends on them.
  private final long headFactor = ThreadLocalRandom.current().nextLong() | 1;
  private final long tailFactor = ThreadLocalRandom.current().nextLong() | 1;

  /** A longer word's key is its number here, and -1. */
  private Dictionary longWords = new Dictionary(0);

  /** Open addressing; an entry is its number plus one. */
  private int[] slots = new int[4 * FIRST_CAPACITY];

  private long[] keys = new long[2 * FIRST_CAPACITY];
  private int size;

  /** The number of a word, which is {@link #size} if the word is new. */
  int add(byte[] bytes, int from, int to) {
    int length = to - from;
    if (length > SHORT) {
      return add(longWords.add(bytes, from, to), -1);
    }
    long head = ByteReader.paddedLongAt(bytes, from) & (-1L >>> (8 * Math.max(0, 8 - length)));
    long tail = ByteReader.paddedLongAt(bytes, from + 8) & ~(-1L << (8 * Math.max(0, length - 8)));
    return add(head, tail | (long) length << 56);
  }

  private int add(long head, long tail) {
    int slot = slotOf(head, tail);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    keys[2 * size] = head;
    keys[2 * size + 1] = tail;
    slots[slot] = ++size;
    if (2 * size == keys.length) {
      grow();
    }
    return size - 1;
  }

  int size() {
    return size;
  }

  void clear() {
    if (size < slots.length / 64) {
      // In this order, each word's search passes only slots that are still filled.
      for (int word = size - 1; word >= 0; word--) {
        slots[slotOf(keys[2 * word], keys[2 * word + 1])] = 0;
      }
    } else {
      Arrays.fill(slots, 0);
    }
    size = 0;
    if (longWords.size() > 0) {
      longWords = new Dictionary(0);
    }
  }

  private int slotOf(long head, long tail) {
    int mask = slots.length - 1;
    int slot = (int) ((head * headFactor + tail * tailFactor) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0
        && ((keys[2 * slots[slot] - 2] ^ head) | (keys[2 * slots[slot] - 1] ^ tail)) != 0) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    keys = Arrays.copyOf(keys, 2 * keys.length);
    slots = new int[2 * keys.length];
    for (int word = 0; word < size; word++) {
      slots[slotOf(keys[2 * word], keys[2 * word + 1])] = word + 1;
    }
  }
}
