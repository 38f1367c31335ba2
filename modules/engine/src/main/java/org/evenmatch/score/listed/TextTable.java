package org.evenmatch.score.listed;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.evenmatch.base.ByteReader;
import org.evenmatch.score.measure.Dictionary;

/** Numbers distinct texts from 0. It copies none of them, and so their arrays must not change. */
final class TextTable {
  private static final int FIRST_CAPACITY = 256;

  /** Random, so that no input can be made to fill one run of slots. No number depends on it. */
  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

  private final byte[][] sources;

  /** Open addressing; an entry is its number plus one. */
  private int[] slots = new int[4 * FIRST_CAPACITY];

  /** A text of under eight bytes is its own key. A longer one has a negative hash. */
  private long[] keys = new long[FIRST_CAPACITY];

  /** For each long text: its source, its start and its end. */
  private int[] places = new int[3 * FIRST_CAPACITY];

  private int size;

  /** Texts lie in the arrays of {@code sources}, which may be replaced while the table is empty. */
  TextTable(byte[][] sources) {
    this.sources = sources;
  }

  /** The number of a text, which is {@link #size} if the text is new. */
  int add(int source, int from, int to) {
    byte[] bytes = sources[source];
    int length = to - from;
    long key =
        length < Long.BYTES
            ? (ByteReader.paddedLongAt(bytes, from) & ~(-1L << (8 * length))) | (long) length << 56
            : Dictionary.hash(bytes, from, to) | Long.MIN_VALUE;
    int slot = slotOf(key);
    for (int entry; (entry = slots[slot] - 1) >= 0; slot = (slot + 1) & (slots.length - 1)) {
      if (keys[entry] == key && (key >= 0 || isEqual(entry, bytes, from, to))) {
        return entry;
      }
    }
    int entry = size++;
    slots[slot] = size;
    keys[entry] = key;
    places[3 * entry] = source;
    places[3 * entry + 1] = from;
    places[3 * entry + 2] = to;
    if (size == keys.length) {
      grow();
    }
    return entry;
  }

  int size() {
    return size;
  }

  void clear() {
    if (size < slots.length / 64) {
      for (int entry = 0; entry < size; entry++) {
        slots[find(keys[entry], entry + 1)] = 0;
      }
    } else {
      Arrays.fill(slots, 0);
    }
    size = 0;
  }

  private boolean isEqual(int entry, byte[] bytes, int from, int to) {
    return Arrays.equals(
        sources[places[3 * entry]], places[3 * entry + 1], places[3 * entry + 2], bytes, from, to);
  }

  private int slotOf(long key) {
    return (int) ((key * multiplier) >>> Long.numberOfLeadingZeros(slots.length - 1));
  }

  /** The first slot from a key's own on that has this content. */
  private int find(long key, int content) {
    int slot = slotOf(key);
    while (slots[slot] != content) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void grow() {
    keys = Arrays.copyOf(keys, 2 * size);
    places = Arrays.copyOf(places, 3 * keys.length);
    slots = new int[4 * keys.length];
    for (int entry = 0; entry < size; entry++) {
      slots[find(keys[entry], 0)] = entry + 1;
    }
  }
}
