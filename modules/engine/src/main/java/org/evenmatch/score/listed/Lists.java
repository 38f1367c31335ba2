package org.evenmatch.score.listed;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.evenmatch.record.Column;

/**
 * Numbers the lists of values that rows have, across all fields. Lists with one number are equal.
 */
final class Lists {
  /** The bits of a list's number. */
  static final int BITS = 20;

  private final byte[][] bytes;
  private final int[][] valueStarts;
  private final TextTable texts;

  /** For each of the table's texts, the number plus one of the last list that had it. */
  private int[] ofText = IntArrays.EMPTY_ARRAY;

  /** For each list: its field, its first value, and the end of its values. */
  private int[] places = IntArrays.EMPTY_ARRAY;

  private int size;
  private long forgotten;

  Lists(int fields) {
    bytes = new byte[fields][];
    valueStarts = new int[fields][];
    texts = new TextTable(bytes);
  }

  /** Forgets all numbers, and turns to these columns. */
  void reset(Column[] columns) {
    for (int field = 0; field < bytes.length; field++) {
      bytes[field] = columns[field].bytes();
      valueStarts[field] = columns[field].valueStarts();
    }
    Arrays.fill(ofText, 0, texts.size(), 0);
    texts.clear();
    forgotten += size + 1;
    size = 0;
  }

  /** A positive number that rises at each reset, by more than any number that was given out. */
  long epoch() {
    return forgotten;
  }

  /** The number of the list of one or more values from {@code first} up to {@code end}. */
  int add(int field, int first, int end) {
    int[] starts = valueStarts[field];
    int at = texts.add(field, starts[first], starts[end]);
    if (at >= ofText.length) {
      ofText = Arrays.copyOf(ofText, 2 * at + 256);
    }
    int list = ofText[at] - 1;
    if (list < 0 || count(list) != end - first || !areCutAlike(starts(list), first(list), starts, first, end - first)) {
      list = size++;
      ofText[at] = size;
      places = IntArrays.grow(places, 3 * size);
      places[3 * list] = field;
      places[3 * list + 1] = first;
      places[3 * list + 2] = end;
    }
    return list;
  }

  int size() {
    return size;
  }

  /** A table for parts of the lists' values. Its sources are the fields. */
  TextTable newTable() {
    return new TextTable(bytes);
  }

  int field(int list) {
    return places[3 * list];
  }

  /** A list has the values from this one up to {@link #end}. */
  int first(int list) {
    return places[3 * list + 1];
  }

  int end(int list) {
    return places[3 * list + 2];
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

  /** Whether two lists with equal bytes and so many values each have equal values. */
  static boolean areCutAlike(int[] starts, int first, int[] otherStarts, int otherFirst, int count) {
    int shift = otherStarts[otherFirst] - starts[first];
    for (int value = 1; value < count; value++) {
      if (otherStarts[otherFirst + value] - starts[first + value] != shift) {
        return false;
      }
    }
    return true;
  }
}
