package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.evenmatch.record.Column;

/**
 * Remembers the digits of recent pairs of values. The rows of a small block mostly repeat a few
 * values, so most of its pairs need no comparing. Both tables may forget, but never mislead.
 */
final class PairMemo {
  private static final int BITS = 9;

  /** By hash, a recent value's number in the column plus one. */
  private final int[] values = new int[1 << BITS];

  private final long[] pairs = new long[1 << BITS];
  private final byte[] digits = new byte[1 << BITS];

  /** For each row, a number that it shares only with equal rows; 0 if it is missing. */
  private int[] ids = new int[0];

  private int firstRow;

  /** Readies the memo for the rows from {@code firstRow} to {@code lastRow}. */
  void reset(Column column, int firstRow, int lastRow) {
    this.firstRow = firstRow;
    ids = IntArrays.grow(ids, lastRow + 1 - firstRow, 0);
    Arrays.fill(values, 0);
    Arrays.fill(pairs, -1);
    for (int row = firstRow; row <= lastRow; row++) {
      int value = column.rowStarts()[row];
      ids[row - firstRow] =
          column.count(row) == 1
              ? idOf(column, value)
              : Integer.signum(column.count(row)) * (value + 1);
    }
  }

  int digit(Comparer comparer, Column column, int leftRow, int rightRow) {
    int left = ids[leftRow - firstRow];
    int right = ids[rightRow - firstRow];
    long pair = (long) Math.min(left, right) << 32 | Math.max(left, right);
    int slot = (int) ((pair * 0x9E3779B97F4A7C15L) >>> -BITS);
    if (pairs[slot] != pair) {
      pairs[slot] = pair;
      digits[slot] = (byte) comparer.digit(column, leftRow, rightRow);
    }
    return digits[slot];
  }

  private int idOf(Column column, int value) {
    byte[] bytes = column.bytes();
    int from = column.start(value);
    int to = column.start(value + 1);
    int slot = Dictionary.hash(bytes, from, to) >>> -BITS;
    int id = values[slot];
    if (id == 0 || !Arrays.equals(bytes, from, to, bytes, column.start(id - 1), column.start(id))) {
      values[slot] = value + 1;
    }
    return values[slot];
  }
}
