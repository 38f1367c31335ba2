package org.evenmatch.score.measure;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;

/** Numbers distinct byte strings from 0, and keeps a copy of each. */
public final class Dictionary {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final ByteWriter bytes;
  private int[] starts;
  private int[] hashes;

  /**
   * Open addressing. An entry is its id plus one, under those bits of its hash that do not choose
   * the slot, so that a miss reads nothing else.
   */
  private int[] slots;

  private int size;

  public Dictionary(int expected) {
    bytes = new ByteWriter();
    int capacity = 2 * Integer.highestOneBit(Math.max(8, expected - 1));
    starts = new int[capacity + 1];
    hashes = new int[capacity];
    slots = new int[2 * capacity];
  }

  /** Some distinct values of a column, one for each of their hashes, with no room to spare. */
  Dictionary(Column column, int[] values, int[] hashes) {
    this.hashes = hashes;
    size = hashes.length;
    starts = new int[size + 1];
    for (int id = 0; id < size; id++) {
      starts[id + 1] = starts[id] + column.length(values[id]);
    }
    bytes = new ByteWriter(starts[size] + Long.BYTES);
    for (int first = 0, end = 1; first < size; first = end++) {
      while (end < size && values[end] == values[end - 1] + 1) {
        end++;
      }
      bytes.write(column.bytes(), column.start(values[first]), starts[end] - starts[first]);
    }
    slots = slotsOf(hashes, size, 2 * Integer.highestOneBit(size + size / 2 + 1));
  }

  public static int hash(byte[] source, int from, int to) {
    return (int) longHash(source, from, to);
  }

  static long longHash(byte[] source, int from, int to) {
    return HASHER.hashBytesToLong(source, from, to - from);
  }

  /** The id of these bytes, which is {@link #size} if they are new. */
  public int add(byte[] source, int from, int to) {
    if (size == hashes.length) {
      grow(2 * Integer.highestOneBit(size | 1));
    }
    int hash = hash(source, from, to);
    int slot = slotOf(source, from, to, hash);
    if (slots[slot] == 0) {
      bytes.write(source, from, to - from);
      hashes[size++] = hash;
      starts[size] = bytes.size();
      slots[slot] = (hash & -slots.length) | size;
    }
    return idAt(slot);
  }

  /** The id of these bytes, or -1. */
  public int find(byte[] source, int from, int to) {
    return idAt(slotOf(source, from, to, hash(source, from, to)));
  }

  /** The id here of another dictionary's entry, or -1. */
  @SuppressWarnings("ReferenceEquality")
  int find(Dictionary other, int id) {
    if (other == this) {
      return id;
    }
    return idAt(slotOf(other.bytes(), other.start(id), other.end(id), other.hashes[id]));
  }

  public int size() {
    return size;
  }

  public byte[] bytes() {
    return bytes.array();
  }

  /** Entry i is the bytes from {@code starts()[i]} up to {@code starts()[i + 1]}. */
  int[] starts() {
    return starts;
  }

  public int start(int id) {
    return starts[id];
  }

  public int end(int id) {
    return starts[id + 1];
  }

  public void clear() {
    Arrays.fill(slots, 0);
    bytes.truncate(0);
    size = 0;
  }

  public long heapBytes() {
    return bytes().length + 4L * (starts.length + hashes.length + slots.length);
  }

  private int idAt(int slot) {
    return (slots[slot] & (slots.length - 1)) - 1;
  }

  private int slotOf(byte[] source, int from, int to, int hash) {
    for (int slot = hash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
      int id = idAt(slot);
      if (id < 0
          || (((slots[slot] ^ hash) & -slots.length) == 0
              && Arrays.equals(bytes(), start(id), end(id), source, from, to))) {
        return slot;
      }
    }
  }

  private void grow(int capacity) {
    starts = Arrays.copyOf(starts, capacity + 1);
    hashes = Arrays.copyOf(hashes, capacity);
    slots = slotsOf(hashes, size, 2 * capacity);
  }

  private static int[] slotsOf(int[] hashes, int size, int count) {
    int[] slots = new int[count];
    for (int id = 0; id < size; id++) {
      int slot = hashes[id] & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = (hashes[id] & -slots.length) | (id + 1);
    }
    return slots;
  }
}
