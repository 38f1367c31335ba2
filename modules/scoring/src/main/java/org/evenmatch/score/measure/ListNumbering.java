package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.evenmatch.record.Column;

/**
 * Makes {@link FieldLists}, for one thread. It numbers values and lists where they lie, in arrays
 * that it uses again, so that what it keeps is allocated once and has no spare room.
 */
final class ListNumbering {
  /** Larger arrays are not kept for the next field. */
  private static final int KEPT_ENTRIES = 1 << 15;

  private Column column = Column.missing(0);

  /** Open addressing, up to {@link #valueMask}. An entry is a value's id plus one. */
  private int[] valueSlots = {};

  private int valueMask;
  private int valueCount;

  // For each id: where the column first has it, its hash, and the list that consists of it.
  private int[] entryOfValue = {};
  private int[] hashes = {};
  private int[] singles = {};

  /** Open addressing for longer lists, up to {@link #listMask}. It is cleared on first use. */
  private int[] listSlots = {};

  private int listMask;
  private int listCount;
  private int[] listStarts = {};
  private int[] ids = {};

  FieldLists number(Column source, int firstRow, int rows) {
    int[] starts = source.rowStarts();
    begin(source, rows, starts[firstRow + rows] - starts[firstRow]);
    char[] listOfRow = new char[rows];
    for (int row = 0, list = FieldLists.NONE, before = 0, count = 0; row < rows; row++) {
      int from = starts[firstRow + row];
      int to = starts[firstRow + row + 1];
      if (from < to) {
        if (to - from != count || !areEqual(from, before, count)) {
          list = to - from == 1 ? single(from) : several(from, to, rows);
          before = from;
          count = to - from;
        }
        listOfRow[row] = (char) list;
      }
    }
    FieldLists field =
        new FieldLists(
            new Dictionary(source, entryOfValue, Arrays.copyOf(hashes, valueCount)),
            listOfRow,
            listCount,
            listMask == 0
                ? null
                : new Postings(
                    Arrays.copyOf(listStarts, listCount + 1),
                    Arrays.copyOf(ids, listStarts[listCount])));
    column = Column.missing(0);
    if (ids.length > KEPT_ENTRIES) {
      valueSlots = entryOfValue = hashes = singles = ids = IntArrays.EMPTY_ARRAY;
    }
    return field;
  }

  private void begin(Column source, int rows, int entries) {
    column = source;
    int capacity = 2 * Integer.highestOneBit(entries | 1);
    if (ids.length < capacity) {
      valueSlots = new int[2 * capacity];
      entryOfValue = new int[capacity];
      hashes = new int[capacity];
      singles = new int[capacity];
      ids = new int[capacity];
    }
    valueMask = 2 * capacity - 1;
    Arrays.fill(valueSlots, 0, valueMask + 1, 0);
    listStarts = IntArrays.grow(listStarts, rows + 2);
    valueCount = listMask = 0;
    listCount = 1;
  }

  private int single(int entry) {
    int id = idOf(entry);
    if (singles[id] == FieldLists.NONE) {
      ids[listStarts[listCount]] = id;
      singles[id] = endList(1);
    }
    return singles[id];
  }

  private int several(int from, int to, int rows) {
    if (listMask == 0) {
      listMask = 4 * Integer.highestOneBit(rows) - 1;
      listSlots = IntArrays.grow(listSlots, listMask + 1);
      Arrays.fill(listSlots, 0, listMask + 1, FieldLists.NONE);
    }
    int first = listStarts[listCount];
    int end = first;
    int slot = 0;
    for (int entry = from; entry < to; entry++, end++) {
      ids[end] = idOf(entry);
      slot = 31 * slot + hashes[ids[end]];
    }
    for (int list; (list = listSlots[slot &= listMask]) != FieldLists.NONE; slot++) {
      if (Arrays.equals(ids, first, end, ids, listStarts[list], listStarts[list + 1])) {
        return list;
      }
    }
    listSlots[slot] = listCount;
    return endList(to - from);
  }

  private int endList(int size) {
    listStarts[listCount + 1] = listStarts[listCount] + size;
    return listCount++;
  }

  private int idOf(int entry) {
    int hash = Dictionary.hash(column.bytes(), column.start(entry), column.start(entry + 1));
    int slot = hash;
    for (int id; (id = valueSlots[slot &= valueMask] - 1) >= 0; slot++) {
      if (hashes[id] == hash && areEqual(entry, entryOfValue[id], 1)) {
        return id;
      }
    }
    entryOfValue[valueCount] = entry;
    hashes[valueCount] = hash;
    singles[valueCount] = FieldLists.NONE;
    valueSlots[slot] = ++valueCount;
    return valueCount - 1;
  }

  /** Compares two runs of the column's values. */
  private boolean areEqual(int one, int other, int count) {
    int[] at = column.valueStarts();
    for (int value = 1; value <= count; value++) {
      if (at[one + value] - at[one] != at[other + value] - at[other]) {
        return false;
      }
    }
    byte[] bytes = column.bytes();
    return Arrays.equals(bytes, at[one], at[one + count], bytes, at[other], at[other + count]);
  }
}
