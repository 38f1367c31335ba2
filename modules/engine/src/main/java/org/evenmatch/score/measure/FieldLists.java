package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.evenmatch.record.Column;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/** One field of a strip of rows, as distinct lists of distinct values. Immutable. */
final class FieldLists {
  /** The list of the rows that lack the field. */
  static final int NONE = 0;

  final Dictionary values;
  final int[] listOfRow;

  /** The values of each list. */
  final Postings lists;

  final int listCount;
  final Postings rowsOfValue;

  /** The rows that have the field. */
  final long[] present;

  /**
   * For each value, the value whose line takes its hits. The values that only one list has share
   * the first of them, since a list's lines are united anyway.
   */
  final int[] keeperOfValue;

  final int keepers;

  /** The rows of each value that many have. */
  private final long[] @Nullable [] lineOfValue;

  private long lineBytes;

  FieldLists(Column column, int firstRow, int rows) {
    int entries = column.rowStarts()[firstRow + rows] - column.rowStarts()[firstRow];
    values = new Dictionary(Math.min(entries, rows / 4));
    listOfRow = new int[rows];
    present = new long[Lines.words(rows)];
    Numbering numbering = new Numbering(column, firstRow, entries);
    for (int row = 0; row < rows && entries > 0; row++) {
      if (row == rows / 4) {
        expectMore(column, firstRow, row, rows);
      }
      if (column.count(firstRow + row) > 0) {
        listOfRow[row] = numbering.listOf(row);
        present[row >> 6] |= 1L << row;
      }
    }
    listCount = numbering.starts.size() - 1;
    lists = new Postings(numbering.starts.toIntArray(), numbering.ids.toIntArray());
    rowsOfValue = invert();
    keeperOfValue = new int[values.size()];
    keepers = findKeepers();
    lineOfValue = new long[values.size()][];
    for (int value = 0; value < lineOfValue.length; value++) {
      if (rowCount(value) > 4 + present.length / 4) {
        long[] line = new long[present.length];
        addRows(value, line);
        lineOfValue[value] = line;
        lineBytes += 16 + 8L * line.length;
      }
    }
  }

  /** If the first rows' values were nearly all new, the others get their room in one step. */
  private void expectMore(Column column, int firstRow, int seen, int rows) {
    int start = column.start(column.rowStarts()[firstRow]);
    int middle = column.rowStarts()[firstRow + seen];
    int end = column.rowStarts()[firstRow + rows];
    if (values.start(values.size()) > 0.75 * (column.start(middle) - start)) {
      values.reserve(end - middle, column.start(end) - column.start(middle));
    }
  }

  private Postings invert() {
    int[] starts = new int[values.size() + 2];
    int[] at = lists.starts();
    int[] ids = lists.members();
    for (int list : listOfRow) {
      for (int i = at[list]; i < at[list + 1]; i++) {
        starts[ids[i] + 2]++;
      }
    }
    for (int value = 2; value < starts.length; value++) {
      starts[value] += starts[value - 1];
    }
    int[] rows = new int[starts[starts.length - 1]];
    for (int row = 0; row < listOfRow.length; row++) {
      for (int i = at[listOfRow[row]]; i < at[listOfRow[row] + 1]; i++) {
        rows[starts[ids[i] + 1]++] = row;
      }
    }
    return new Postings(starts, rows);
  }

  private int findKeepers() {
    int[] uses = new int[values.size()];
    for (int value : lists.members()) {
      uses[value]++;
    }
    int count = values.size();
    for (int list = NONE + 1; list < listCount; list++) {
      for (int i = lists.starts()[list], first = -1; i < lists.starts()[list + 1]; i++) {
        int value = lists.members()[i];
        count -= uses[value] == 1 && first >= 0 ? 1 : 0;
        first = uses[value] == 1 && first < 0 ? value : first;
        keeperOfValue[value] = uses[value] == 1 ? first : value;
      }
    }
    return count;
  }

  double distinctPerRow() {
    return (double) values.size() / rows();
  }

  double valuesPerRow() {
    return (double) rowsOfValue.members().length / rows();
  }

  /** The mean bytes of a distinct value. */
  double meanLength() {
    return Math.max(1, values.start(values.size()) / Math.max(1.0, values.size()));
  }

  int rows() {
    return listOfRow.length;
  }

  int rowCount(int value) {
    return rowsOfValue.starts()[value + 1] - rowsOfValue.starts()[value];
  }

  int firstRow(int value) {
    return rowsOfValue.members()[rowsOfValue.starts()[value]];
  }

  long[] newLine() {
    return new long[present.length];
  }

  /** A value's rows, if many have it. */
  long @Nullable [] line(int value) {
    return lineOfValue[value];
  }

  /** Sets the bits of a value's rows. */
  void addRows(int value, long[] line) {
    long[] whole = lineOfValue[value];
    if (whole != null) {
      Lines.unite(line, whole, line);
    } else {
      rowsOfValue.set(value, line);
    }
  }

  long heapBytes() {
    return values.heapBytes()
        + 4L * (listOfRow.length + 2L * values.size())
        + lists.heapBytes()
        + rowsOfValue.heapBytes()
        + lineBytes;
  }

  /** Gives equal lists one number. It hashes a list whole, and its values only if it is new. */
  private final class Numbering {
    final IntArrayList starts = IntArrayList.of(0, 0);
    final IntArrayList ids = new IntArrayList();
    private final Column column;
    private final int firstRow;

    /** The list that consists of each value. */
    private final int[] singles;

    /** Open addressing for longer lists. An entry is a row plus one. */
    private int[] slots = {};

    Numbering(Column column, int firstRow, int entries) {
      this.column = column;
      this.firstRow = firstRow;
      singles = new int[entries];
    }

    int listOf(int row) {
      int from = column.rowStarts()[firstRow + row];
      int to = column.rowStarts()[firstRow + row + 1];
      if (row > 0 && areEqual(row, row - 1)) {
        return listOfRow[row - 1];
      }
      if (to - from == 1) {
        int id = add(from);
        if (singles[id] == NONE) {
          ids.add(id);
          singles[id] = endList();
        }
        return singles[id];
      }
      if (slots.length == 0) {
        slots = new int[4 * Integer.highestOneBit(listOfRow.length)];
      }
      int slot = Dictionary.hash(column.bytes(), column.start(from), column.start(to));
      for (; slots[slot &= slots.length - 1] != 0; slot++) {
        if (areEqual(row, slots[slot] - 1)) {
          return listOfRow[slots[slot] - 1];
        }
      }
      slots[slot] = row + 1;
      for (int value = from; value < to; value++) {
        ids.add(add(value));
      }
      return endList();
    }

    private int add(int value) {
      return values.add(column.bytes(), column.start(value), column.start(value + 1));
    }

    private int endList() {
      starts.add(ids.size());
      return starts.size() - 2;
    }

    private boolean areEqual(int row, int otherRow) {
      int count = column.count(firstRow + row);
      if (count != column.count(firstRow + otherRow)) {
        return false;
      }
      int one = column.rowStarts()[firstRow + row];
      int other = column.rowStarts()[firstRow + otherRow];
      for (int value = 0; value < count; value++) {
        if (column.length(one + value) != column.length(other + value)) {
          return false;
        }
      }
      int[] at = column.valueStarts();
      byte[] bytes = column.bytes();
      return Arrays.equals(bytes, at[one], at[one + count], bytes, at[other], at[other + count]);
    }
  }
}
