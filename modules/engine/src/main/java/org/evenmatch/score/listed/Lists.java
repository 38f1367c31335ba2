package org.evenmatch.score.listed;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.evenmatch.record.Column;

/**
 * Numbers the lists of values that rows have, across all fields. Lists with one number are equal.
 * Two single values with different numbers differ, but longer lists may still be equal.
 */
final class Lists {
  /** The bits of a list's number. */
  static final int BITS = 20;

  private final byte[][] bytes;
  private final int[][] rowStarts;
  private final int[][] valueStarts;
  private final TextTable texts;

  /** For each of the table's texts, the number plus one of the single value and of a list. */
  private int[] ofText = IntArrays.EMPTY_ARRAY;

  /** For each list: its field, its first value, and the end of its values. */
  private int[] places = IntArrays.EMPTY_ARRAY;

  /** For each field, whether a numbered list has more than one value. */
  private final boolean[] several;

  private int size;
  private long forgotten;

  Lists(int fields) {
    bytes = new byte[fields][];
    rowStarts = new int[fields][];
    valueStarts = new int[fields][];
    several = new boolean[fields];
    texts = new TextTable(bytes);
  }

  /** Forgets all numbers, and turns to these columns. */
  void reset(Column[] columns) {
    for (int field = 0; field < bytes.length; field++) {
      bytes[field] = columns[field].bytes();
      rowStarts[field] = columns[field].rowStarts();
      valueStarts[field] = columns[field].valueStarts();
    }
    Arrays.fill(ofText, 0, 2 * texts.size(), 0);
    Arrays.fill(several, false);
    texts.clear();
    forgotten += size + 1;
    size = 0;
  }

  /** A positive number that rises at each reset, by more than any number that was given out. */
  long epoch() {
    return forgotten;
  }

  /** A bit for each of up to 64 fields, from {@code firstField} on, that a row has. */
  long presence(int row, int firstField) {
    long bits = 0;
    for (int field = Math.min(rowStarts.length, firstField + 64) - 1;
        field >= firstField;
        field--) {
      int[] starts = rowStarts[field];
      bits = bits << 1 | (starts[row] - starts[row + 1]) >>> 31;
    }
    return bits;
  }

  /** The number of a row's list, which must have a value. */
  int add(int field, int row) {
    int first = rowStarts[field][row];
    int end = rowStarts[field][row + 1];
    int[] starts = valueStarts[field];
    int at = 2 * texts.add(field, starts[first], starts[end]) + (end - first > 1 ? 1 : 0);
    if (at >= ofText.length) {
      ofText = Arrays.copyOf(ofText, 2 * at + 256);
    }
    several[field] |= end - first > 1;
    int list = ofText[at] - 1;
    if (list < 0 || (end - first > 1 && !isCutAlike(list, starts, first, end))) {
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

  /** Whether any of a field's numbered lists has several values. */
  boolean hasSeveral(int field) {
    return several[field];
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

  private boolean isCutAlike(int list, int[] starts, int first, int end) {
    if (count(list) != end - first) {
      return false;
    }
    int[] known = starts(list);
    int shift = first(list) - first;
    int differences = 0;
    for (int value = first + 1; value < end; value++) {
      differences |=
          (starts[value] - starts[first]) ^ (known[value + shift] - known[first + shift]);
    }
    return differences == 0;
  }
}
