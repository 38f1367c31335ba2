package org.evenmatch.score.measure;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.evenmatch.base.ByteReader;

/**
 * Numbers the distinct words of one text from 0, and copies none. A word of under eight bytes is
 * its own <i>key</i>, so it is found without a look at the text. Any other word's key is a hash.
 */
final class WordTable {
  /** Random, so that no input can be made to fill one run of slots. No number depends on it. */
  private static final long FACTOR = ThreadLocalRandom.current().nextLong() | 1;

  private final byte[] text;

  /** For each word its key, and then its start above its end. */
  private long[] words;

  /** Open addressing. An entry is its number plus one, under the low bits of its spread key. */
  private int[] slots;

  private int size;

  WordTable(byte[] text, int expected) {
    this.text = text;
    int capacity = 2 * Integer.highestOneBit(Math.max(8, expected - 1));
    words = new long[2 * capacity];
    slots = new int[2 * capacity];
  }

  /** The number of a part of the text, which is {@link #size} if the word is new. */
  int add(int from, int to) {
    long key =
        to - from < Long.BYTES
            ? ByteReader.wordAt(text, from, to) | (long) (to - from) << 56
            : Dictionary.longHash(text, from, to) | Long.MIN_VALUE;
    long place = (long) from << Integer.SIZE | to;
    int slot = slotOf(key, text, place);
    return slots[slot] == 0 ? append(slot, key, place) : numberAt(slot);
  }

  /** The number here of another table's word, or -1. */
  @SuppressWarnings("ReferenceEquality")
  int find(WordTable other, int word) {
    return other == this
        ? word
        : numberAt(slotOf(other.words[2 * word], other.text, other.words[2 * word + 1]));
  }

  /** A hash that equal words have in all tables of a process. */
  int hash(int word) {
    return (int) (spread(words[2 * word]) >>> Integer.SIZE);
  }

  /** Gives up the spare room. No word may be added afterwards. */
  void trim() {
    words = Arrays.copyOf(words, 2 * size);
    int enough = 2 * Integer.highestOneBit(size + size / 2 + 1);
    if (enough < slots.length) {
      rehash(enough);
    }
  }

  int size() {
    return size;
  }

  long heapBytes() {
    return 8L * words.length + 4L * slots.length;
  }

  private int append(int slot, long key, long place) {
    words[2 * size] = key;
    words[2 * size + 1] = place;
    slots[slot] = tag(spread(key)) | ++size;
    if (2 * size == words.length) {
      grow();
    }
    return size - 1;
  }

  private int numberAt(int slot) {
    return (slots[slot] & (slots.length - 1)) - 1;
  }

  private static long spread(long key) {
    long mixed = (key ^ key >>> 29) * FACTOR;
    return (mixed ^ mixed >>> 32) * 0x9E3779B97F4A7C15L;
  }

  private int tag(long spread) {
    return (int) spread & -slots.length;
  }

  private int firstSlot(long spread) {
    return (int) (spread >>> Long.numberOfLeadingZeros(slots.length - 1));
  }

  private int slotOf(long key, byte[] source, long place) {
    long spread = spread(key);
    int tag = tag(spread);
    for (int slot = firstSlot(spread); ; slot = (slot + 1) & (slots.length - 1)) {
      int word = numberAt(slot);
      if (word < 0
          || ((slots[slot] & -slots.length) == tag
              && words[2 * word] == key
              && (key >= 0 || isAt(words[2 * word + 1], source, place)))) {
        return slot;
      }
    }
  }

  private boolean isAt(long own, byte[] source, long place) {
    return Arrays.equals(
        text,
        (int) (own >>> Integer.SIZE),
        (int) own,
        source,
        (int) (place >>> Integer.SIZE),
        (int) place);
  }

  private void grow() {
    words = Arrays.copyOf(words, 2 * words.length);
    rehash(words.length);
  }

  private void rehash(int count) {
    slots = new int[count];
    for (int word = 0; word < size; word++) {
      long spread = spread(words[2 * word]);
      int slot = firstSlot(spread);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = tag(spread) | (word + 1);
    }
  }
}
