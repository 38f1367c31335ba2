package org.evenmatch.score;

import java.util.Arrays;

/**
 * Decodes a rectangular {@link CodePage} row by row into bitmaps. The caller sorts the outcomes
 * into <i>planes</i>, and a row has a bit for each column in each plane. An exception costs two
 * flipped bits here, where a scan cuts a run in two for it.
 */
public final class RowBits {
  /** The plane of an outcome that is not wanted. */
  public static final int NONE = -1;

  /** Takes every row in turn. Plane p starts at word {@code p * words(columns)}. */
  public interface Visitor {
    void accept(int row, long[] bits);
  }

  private final int columns;
  private final Visitor visitor;

  /** Where each outcome's plane starts. Unwanted ones go to one more, after the others. */
  private final int[] startOfOutcome;

  private final long[] reference;
  private final long[] bits;
  private int row;
  private int column;

  private RowBits(int columns, int planes, int[] planeOfOutcome, Visitor visitor) {
    this.columns = columns;
    this.visitor = visitor;
    startOfOutcome = starts(columns, planes, planeOfOutcome);
    reference = new long[(planes + 1) * words(columns)];
    bits = new long[reference.length];
  }

  /** Where each outcome's plane starts. Those without one share a last plane. */
  static int[] starts(int columns, int planes, int[] planeOfOutcome) {
    return Arrays.stream(planeOfOutcome)
        .map(p -> (p == NONE ? planes : p) * words(columns))
        .toArray();
  }

  /** The visitor may change the bits, which are reused for the next row. */
  public static void scan(
      CodePage page, int columns, int planes, int[] planeOfOutcome, Visitor visitor) {
    if (page.countsByScore()) {
      new FactoredPage(page).scanPlanes(planes, planeOfOutcome, visitor);
      return;
    }
    if (page.isFactored()) {
      new OutcomeIndexes(page).scanPlanes(planes, planeOfOutcome, visitor);
      return;
    }
    RowBits rows = new RowBits(columns, planes, planeOfOutcome, visitor);
    boolean[] all = new boolean[planeOfOutcome.length];
    Arrays.fill(all, true);
    new PageReader(page, all, rows::addRun).scanInto(rows);
  }

  public static int words(int columns) {
    return Math.ceilDiv(columns, Long.SIZE);
  }

  /** The column of the lowest bit in a plane's word. */
  public static int column(int word, long bits) {
    return word * Long.SIZE + Long.numberOfTrailingZeros(bits);
  }

  /** Takes a run of a page that has no reference rows. */
  private void addRun(int firstPlace, int endPlace, int outcome) {
    for (int left = endPlace - firstPlace; left > 0; ) {
      int length = Math.min(left, columns - column);
      set(bits, startOfOutcome[outcome], column, column + length);
      left -= length;
      column += length;
      if (column == columns) {
        visitor.accept(row++, bits);
        Arrays.fill(bits, 0);
        column = 0;
      }
    }
  }

  /** Takes the runs of a reference row from left to right. */
  void addToReference(int first, int end, int outcome) {
    if (first == 0) {
      Arrays.fill(reference, 0);
    }
    set(reference, startOfOutcome[outcome], first, end);
  }

  /** Visits the next row, which is the reference but for its exceptions. */
  void addRow(ExceptionReader exceptions) {
    System.arraycopy(reference, 0, bits, 0, bits.length);
    for (int i = exceptions.find(startOfOutcome) - 1; i >= 0; i--) {
      int at = exceptions.column(i);
      int from = startOfOutcome[exceptions.reference(at)];
      int to = startOfOutcome[exceptions.index(i)];
      bits[from + (at >>> 6)] ^= 1L << at;
      bits[to + (at >>> 6)] ^= 1L << at;
    }
    visitor.accept(row++, bits);
  }

  private static void set(long[] bits, int start, int first, int end) {
    int at = start + first / Long.SIZE;
    int last = start + (end - 1) / Long.SIZE;
    long mask = -1L << first;
    for (; at < last; at++, mask = -1) {
      bits[at] |= mask;
    }
    bits[last] |= mask & (-1L >>> -end);
  }
}
