package org.evenmatch.score.measure;

import java.util.stream.IntStream;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/** One field of a strip of rows, as distinct lists of distinct values. Immutable. */
final class FieldLists {
  /** The list of the rows that lack the field. */
  static final int NONE = 0;

  // Most fields have no row with several values, and share these.
  private static final int[] IDENTITY = IntStream.range(0, Tests.MOST_ROWS).toArray();
  private static final Postings SINGLES =
      new Postings(
          IntStream.rangeClosed(-1, Tests.MOST_ROWS).map(id -> Math.max(0, id)).toArray(),
          IDENTITY);

  final Dictionary values;
  final char[] listOfRow;

  /** The values of each list. */
  final Postings lists;

  final int listCount;

  /** Whether a row has several values. If none has, list n consists of value n - 1. */
  final boolean hasLists;

  /** The rows that have the field. */
  final long[] present;

  /**
   * For each value, the value whose line takes its hits. The values that only one list has share
   * the first of them, since a list's lines are united anyway.
   */
  final int[] keeperOfValue;

  final int keepers;

  /** Value v has the {@link #rows} from {@code rowStarts[v]} up to {@code rowStarts[v + 1]}. */
  private final int[] rowStarts;

  private final char[] rows;

  /** A value with more rows than this has a line of them. */
  private final int manyRows;

  private final long[] @Nullable [] lineOfValue;
  private long lineBytes;

  /** Without {@code several}, each list has a single value. */
  FieldLists(Dictionary values, char[] listOfRow, int listCount, @Nullable Postings several) {
    this.values = values;
    this.listOfRow = listOfRow;
    this.listCount = listCount;
    hasLists = several != null;
    lists = several != null ? several : SINGLES;
    present = new long[Lines.words(listOfRow.length)];
    manyRows = 4 + present.length / 4;
    rowStarts = new int[values.size() + 2];
    lineOfValue = new long[countRows()][];
    rows = new char[rowStarts[values.size() + 1]];
    listRows();
    makeLines();
    keeperOfValue = hasLists ? new int[values.size()] : IDENTITY;
    keepers = hasLists ? findKeepers() : values.size();
  }

  /** Returns how many values there are up to the last one that many rows have. */
  private int countRows() {
    int[] at = lists.starts();
    int[] ids = lists.members();
    for (int list : listOfRow) {
      for (int i = at[list]; i < at[list + 1]; i++) {
        rowStarts[ids[i] + 2]++;
      }
    }
    int end = 0;
    for (int value = 0; value < values.size(); value++) {
      end = rowStarts[value + 2] > manyRows ? value + 1 : end;
      rowStarts[value + 2] += rowStarts[value + 1];
    }
    return end;
  }

  private void listRows() {
    int[] at = lists.starts();
    int[] ids = lists.members();
    for (int row = 0; row < listOfRow.length; row++) {
      for (int i = at[listOfRow[row]]; i < at[listOfRow[row] + 1]; i++) {
        rows[rowStarts[ids[i] + 1]++] = (char) row;
        present[row >> 6] |= 1L << row;
      }
    }
  }

  private void makeLines() {
    for (int value = 0; value < lineOfValue.length; value++) {
      if (rowCount(value) > manyRows) {
        long[] line = newLine();
        setRows(value, line);
        lineOfValue[value] = line;
        lineBytes += 16 + 8L * line.length;
      }
    }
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
    return (double) entries() / rows();
  }

  /** The mean bytes of a distinct value. */
  double meanLength() {
    return Math.max(1, values.start(values.size()) / Math.max(1.0, values.size()));
  }

  int rows() {
    return listOfRow.length;
  }

  /** The values of all rows together. */
  int entries() {
    return rows.length;
  }

  int rowCount(int value) {
    return rowStarts[value + 1] - rowStarts[value];
  }

  int firstRow(int value) {
    return rows[rowStarts[value]];
  }

  int lastRow(int value) {
    return rows[rowStarts[value + 1] - 1];
  }

  long[] newLine() {
    return new long[present.length];
  }

  /** A value's rows, if many have it. */
  long @Nullable [] line(int value) {
    return rowCount(value) > manyRows ? lineOfValue[value] : null;
  }

  /** Sets the bits of a value's rows. */
  void addRows(int value, long[] line) {
    long[] whole = line(value);
    if (whole != null) {
      Lines.unite(line, whole, line);
    } else {
      setRows(value, line);
    }
  }

  private void setRows(int value, long[] line) {
    int at = rowStarts[value];
    do {
      line[rows[at] >> 6] |= 1L << rows[at];
    } while (++at != rowStarts[value + 1]);
  }

  long heapBytes() {
    return values.heapBytes()
        + 2L * (listOfRow.length + rows.length)
        + 4L * (rowStarts.length + lineOfValue.length)
        + (hasLists ? lists.heapBytes() + 4L * values.size() : 0)
        + lineBytes;
  }
}
