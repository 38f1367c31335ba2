package org.evenmatch.score.listed;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.record.Column;

/**
 * Numbers the lists of values that rows have, across all fields. Lists with one number are equal.
 */
final class Lists {
  /** The bits of a list's number. */
  static final int BITS = 20;

  private final byte[][] bytes;
  private final int[][] valueStarts;

  /** For each hash, the last list that had it. An entry may be stale, and is only a hint. */
  private final int[] recent;

  /** For each list: its field, its first value, the end of its values, and its hash. */
  private int[] places = IntArrays.EMPTY_ARRAY;

  private int size;
  private long forgotten;

  Lists(int fields) {
    recent = new int[Integer.highestOneBit(Math.clamp(256L * fields, 1, 8192))];
    bytes = new byte[fields][];
    valueStarts = new int[fields][];
  }

  /** Forgets all numbers, and turns to these columns. */
  void reset(Column[] columns) {
    for (int field = 0; field < bytes.length; field++) {
      bytes[field] = columns[field].bytes();
      valueStarts[field] = columns[field].valueStarts();
    }
    forgotten += size + 1;
    size = 0;
  }

  /** A positive number that rises at each reset, by more than any number that was given out. */
  long epoch() {
    return forgotten;
  }

  /** The number of the list of one or more values from {@code first} up to {@code end}. */
  int add(int field, int first, int end, long tag) {
    int[] starts = valueStarts[field];
    int from = starts[first];
    int to = starts[end];
    // A tag has the text's end, and this adds its start and its middle.
    long start =
        to - from < 2 * Long.BYTES
            ? 0
            : ByteReader.longAt(bytes[field], from)
                + 31 * ByteReader.longAt(bytes[field], (from + to) >>> 1);
    int hash = (int) (HashCommon.mix(HashCommon.mix(start) + tag) >>> Integer.SIZE);
    int slot = hash & (recent.length - 1);
    int list = recent[slot];
    if (list < size
        && places[4 * list + 3] == hash
        && count(list) == end - first
        && areEqual(
            bytes(list), starts(list), first(list), bytes[field], starts, first, end - first)) {
      return list;
    }
    list = append(field, first, end);
    recent[slot] = list;
    places[4 * list + 3] = hash;
    return list;
  }

  /** Gives a list a new number, without a search. */
  int append(int field, int first, int end) {
    int list = size++;
    places = IntArrays.grow(places, 4 * size);
    places[4 * list] = field;
    places[4 * list + 1] = first;
    places[4 * list + 2] = end;
    return list;
  }

  int size() {
    return size;
  }

  private int field(int list) {
    return places[4 * list];
  }

  /** A list has the values from this one up to {@link #end}. */
  int first(int list) {
    return places[4 * list + 1];
  }

  int end(int list) {
    return places[4 * list + 2];
  }

  int count(int list) {
    return end(list) - first(list);
  }

  byte[] bytes(int list) {
    return bytes[field(list)];
  }

  /** Value v of a list is its {@link #bytes} from {@code starts[v]} up to {@code starts[v + 1]}. */
  int[] starts(int list) {
    return valueStarts[field(list)];
  }

  /** Whether two lists of {@code count} values each are equal. */
  static boolean areEqual(
      byte[] bytes,
      int[] starts,
      int first,
      byte[] otherBytes,
      int[] otherStarts,
      int otherFirst,
      int count) {
    int shift = otherStarts[otherFirst] - starts[first];
    for (int value = 1; value < count; value++) {
      if (otherStarts[otherFirst + value] - starts[first + value] != shift) {
        return false;
      }
    }
    return Arrays.equals(
        bytes,
        starts[first],
        starts[first + count],
        otherBytes,
        otherStarts[otherFirst],
        otherStarts[otherFirst + count]);
  }
}
