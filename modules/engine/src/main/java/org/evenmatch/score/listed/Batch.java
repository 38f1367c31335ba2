package org.evenmatch.score.listed;

import java.util.Arrays;
import org.evenmatch.record.Column;

/**
 * The up to 64 pairs in hand, and the window of rows that they and earlier pairs have used. The
 * window is emptied when it is full, and that bounds all that is kept about values.
 */
public final class Batch {
  private static final int MOST_ROWS = 512;

  // The most that the tables of all checks take for one field of a row, and for a byte of its text.
  private static final int FIELD_BYTES = 256;
  private static final int TEXT_BYTES = 48;

  private static final int UNNUMBERED = -1;

  final Lists lists;

  /** Each pair's two places in the window. */
  final int[] left = new int[Long.SIZE];

  final int[] right = new int[Long.SIZE];

  private final int mostRows;
  private final long mostBytes;
  private Column[] columns = {};

  /** Whether the columns have more text than the window may hold. */
  private boolean countsBytes;

  private long bytes;
  private int size;
  private final int[] rows;

  /** A row's place, if it is in the window and no later row with its low bits is. */
  private final int[] placeOfRow = new int[2 * MOST_ROWS];

  /** For each 64 fields, a bit for each that a place has. */
  private final long[][] presence;

  /** For each 64 fields, the pairs that have each on both sides. */
  private final long[][] present;

  /** For each field, each place's list. */
  private final int[][] numbers;

  /** For each field, the pairs whose lists are numbered, and those with one number. */
  private final long[] numbered;

  private final long[] same;

  /** It keeps to {@code memory}, unless a single pair needs more. */
  public Batch(int fields, long memory) {
    long mostLists = Math.min(memory / 2 / FIELD_BYTES, 1 << Lists.BITS);
    mostRows = Math.clamp(mostLists / Math.max(1, fields), 2, MOST_ROWS);
    mostBytes = memory / 2 / TEXT_BYTES;
    lists = new Lists(fields);
    rows = new int[mostRows];
    presence = new long[Math.ceilDiv(fields, Long.SIZE)][mostRows];
    present = new long[presence.length][Long.SIZE];
    numbers = new int[fields][mostRows];
    numbered = new long[fields];
    same = new long[fields];
    size = mostRows;
  }

  /** Turns to other columns. */
  public void reset(Column[] fields) {
    columns = fields;
    long all = 0;
    for (Column column : fields) {
      all += column.byteSize();
    }
    countsBytes = all > mostBytes;
    emptyWindow();
  }

  /** Takes at least one of the pairs {@code from} up to {@code to}, and returns their number. */
  public int take(int[] leftRows, int[] rightRows, int from, int to) {
    if (isFull()) {
      emptyWindow();
    }
    int count = 0;
    for (int most = Math.min(Long.SIZE, to - from); count < most && !isFull(); count++) {
      left[count] = place(leftRows[from + count]);
      right[count] = place(rightRows[from + count]);
    }
    for (int group = 0; group < presence.length; group++) {
      long[] ofPlace = presence[group];
      long[] both = present[group];
      for (int pair = 0; pair < count; pair++) {
        both[pair] = ofPlace[left[pair]] & ofPlace[right[pair]];
      }
      Arrays.fill(both, count, Long.SIZE, 0);
      BitSquares.transpose(both);
    }
    Arrays.fill(numbered, 0);
    Arrays.fill(same, 0);
    return count;
  }

  /** The pairs that have a field on both sides. */
  public long present(int field) {
    return present[field >> 6][field & 63];
  }

  /** Numbers the lists of some {@link #present} pairs, and returns the pairs with one number. */
  long same(int field, long pairs) {
    int[] ofPlace = numbers[field];
    long equal = same[field];
    for (long rest = pairs & ~numbered[field]; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      int difference = number(field, ofPlace, left[pair]) ^ number(field, ofPlace, right[pair]);
      equal |= (difference - 1L) >>> 63 << pair;
    }
    numbered[field] |= pairs;
    same[field] = equal;
    return equal & pairs;
  }

  /** Each place's list, for the pairs that {@link #same} was asked about. */
  int[] numbers(int field) {
    return numbers[field];
  }

  private int number(int field, int[] ofPlace, int place) {
    int list = ofPlace[place];
    if (list == UNNUMBERED) {
      list = lists.add(field, rows[place]);
      ofPlace[place] = list;
    }
    return list;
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
    for (int group = 0; group < presence.length; group++) {
      presence[group][size] = lists.presence(row, group * Long.SIZE);
    }
    if (countsBytes) {
      bytes += Column.bytes(columns, row);
    }
    return size++;
  }

  private void emptyWindow() {
    for (int[] ofPlace : numbers) {
      Arrays.fill(ofPlace, 0, size, UNNUMBERED);
    }
    lists.reset(columns);
    size = 0;
    bytes = 0;
  }
}
