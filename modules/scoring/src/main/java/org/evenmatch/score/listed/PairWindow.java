package org.evenmatch.score.listed;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.evenmatch.record.Column;

/**
 * The up to 64 pairs in hand, and a window of the rows that they and earlier pairs have used. The
 * window is emptied when it is full, and that bounds all that is kept about values.
 */
public final class PairWindow {
  static final int MOST_ROWS = 512;
  static final int[] THEMSELVES = IntStream.range(0, MOST_ROWS).toArray();

  // The most that the tables of all checks take for one field of a row, and for a byte of words.
  private static final int FIELD_BYTES = 256;
  private static final int TEXT_BYTES = 32;

  final Lists lists;

  /** Each pair's two places in the window. */
  final int[] left = new int[Long.SIZE];

  final int[] right = new int[Long.SIZE];

  private final int mostRows;
  private final long mostBytes;
  private Column[] columns = {};

  /** The fields whose values are split into words, and their columns. */
  private final IntSet splitFields = new IntArraySet();

  private Column[] split = {};

  /** Whether those columns have more text than the window may hold. */
  private boolean countsBytes;

  /** Whether all rows of the columns fit, so that each can be its own place. */
  private boolean holdsAll;

  private long bytes;
  private int size;

  /** Each place's row. */
  final int[] rows;

  /** A row's place, if it is in the window and no later row with its low bits is. */
  private final int[] placeOfRow = new int[2 * MOST_ROWS];

  /** For each 64 fields, a bit for each that a place has. */
  private final long[][] presence;

  /** For each 64 fields, the pairs that have each on both sides. */
  private final long[][] present;

  private final Field[] fields;

  /** It keeps to {@code memory}, unless a single pair needs more. */
  public PairWindow(int fields, long memory) {
    // A field of a row can get two numbers.
    long mostLists = Math.min(memory / 2 / FIELD_BYTES, (1 << Lists.BITS) / 2);
    mostRows = Math.clamp(mostLists / Math.max(1, fields), 2, MOST_ROWS);
    mostBytes = memory / 2 / TEXT_BYTES;
    lists = new Lists(fields);
    rows = new int[mostRows];
    presence = new long[Math.ceilDiv(fields, Long.SIZE)][mostRows];
    present = new long[presence.length][Long.SIZE];
    this.fields = new Field[fields];
    Arrays.setAll(this.fields, index -> new Field(index, this));
  }

  /** Turns to other columns. */
  public void reset(Column[] columns) {
    this.columns = columns;
    long all = 0;
    split = splitFields.intStream().mapToObj(field -> columns[field]).toArray(Column[]::new);
    for (Column column : split) {
      all += column.byteSize();
    }
    countsBytes = all > mostBytes;
    holdsAll = !countsBytes && columns.length > 0 && columns[0].rows() + 2 <= mostRows;
    emptyWindow();
    if (holdsAll) {
      size = columns[0].rows();
      System.arraycopy(THEMSELVES, 0, rows, 0, size);
      markPresent(0);
    }
  }

  /** Takes at least one of the pairs {@code from} up to {@code to}, and returns their number. */
  public int take(int[] leftRows, int[] rightRows, int from, int to) {
    int count = Math.min(Long.SIZE, to - from);
    if (holdsAll) {
      System.arraycopy(leftRows, from, left, 0, count);
      System.arraycopy(rightRows, from, right, 0, count);
    } else {
      count = admitRows(leftRows, rightRows, from, count);
    }
    for (Field field : fields) {
      field.forgetPairs();
    }
    findPresent(count);
    return count;
  }

  /** Gives places to the rows of as many pairs as fit, and returns their number. */
  private int admitRows(int[] leftRows, int[] rightRows, int from, int most) {
    if (isFull()) {
      emptyWindow();
    }
    int known = size;
    int count = 0;
    for (; count < most && !isFull(); count++) {
      left[count] = place(leftRows[from + count]);
      right[count] = place(rightRows[from + count]);
    }
    markPresent(known);
    return count;
  }

  private void markPresent(int firstPlace) {
    for (long[] ofPlace : presence) {
      Arrays.fill(ofPlace, firstPlace, size, 0);
    }
    for (Field field : fields) {
      field.markPresent(presence[field.index >> 6], firstPlace, size);
    }
  }

  private void findPresent(int count) {
    for (int group = 0; group < presence.length; group++) {
      long[] ofPlace = presence[group];
      long[] both = present[group];
      for (int pair = 0; pair < count; pair++) {
        both[pair] = ofPlace[left[pair]] & ofPlace[right[pair]];
      }
      Arrays.fill(both, count, Long.SIZE, 0);
      BitSquares.toPlanes(both, fields.length - group * Long.SIZE);
    }
  }

  /** The pairs that have a field on both sides. */
  public long present(int field) {
    return present[field >> 6][field & 63];
  }

  /** Counts a field's text towards the window's memory, since its words will be kept. */
  void willSplit(Field field) {
    splitFields.add(field.index);
  }

  Field field(int index) {
    return fields[index];
  }

  /** The number of places in the window. */
  int size() {
    return size;
  }

  private boolean isFull() {
    return size + 2 > mostRows || bytes > mostBytes;
  }

  private int place(int row) {
    int place = placeOfRow[row & (placeOfRow.length - 1)];
    return place < size && rows[place] == row ? place : admit(row);
  }

  private int admit(int row) {
    placeOfRow[row & (placeOfRow.length - 1)] = size;
    rows[size] = row;
    if (countsBytes) {
      bytes += Column.bytes(split, row);
    }
    return size++;
  }

  private void emptyWindow() {
    for (Field field : fields) {
      field.reset(columns[field.index]);
    }
    lists.reset(columns);
    size = 0;
    bytes = 0;
  }
}
