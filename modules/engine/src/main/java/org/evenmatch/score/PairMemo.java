package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.record.Column;
import org.evenmatch.score.measure.Comparer;

/**
 * Compares each pair of values in a small block once. Its rows mostly repeat a few values, so most
 * of its pairs need no comparing. A block is any stretch of a list's pairs among a few nearby rows.
 */
final class PairMemo {
  private static final int MOST_ROWS = 64;
  private static final int SIDE = MOST_ROWS + 1;
  private static final int UNKNOWN = -1;

  /** For each block: its first row, its end row, and its end pair. */
  private final IntArrayList blocks = new IntArrayList();

  // The block in hand. Its distinct values are numbered from 1, and 0 is the missing one.
  private final int[] valueOfRow = new int[MOST_ROWS];
  private final int[] rowOfValue = new int[SIDE];
  private final long[] signatures = new long[SIDE];
  private final int[] table = new int[SIDE * SIDE];

  /** Finds the blocks in a list of pairs. */
  void take(int[] left, int[] right, int count) {
    blocks.clear();
    for (int pair = 0; pair < count; ) {
      int first = Math.min(left[pair], right[pair]);
      int last = Math.max(left[pair], right[pair]);
      for (pair++; pair < count; pair++) {
        int low = Math.min(left[pair], right[pair]);
        int high = Math.max(left[pair], right[pair]);
        if (low < first || low > last || high - first >= MOST_ROWS) {
          break;
        }
        last = Math.max(last, high);
      }
      blocks.add(first);
      blocks.add(last + 1);
      blocks.add(pair);
    }
  }

  /** Finds the digit of each pair in the list that it took. */
  void findDigits(Comparer comparer, Column column, int[] left, int[] right, int[] digits) {
    for (int value = 0; value < SIDE; value++) {
      table[value] = comparer.missing();
      table[value * SIDE] = comparer.missing();
    }
    int ofEquals = comparer.startsWithEquality() ? comparer.firstLevel() : UNKNOWN;
    int[] bounds = blocks.elements();
    for (int block = 0, from = 0; block < blocks.size(); from = bounds[block + 2], block += 3) {
      int first = bounds[block];
      int to = bounds[block + 2];
      if (to - from > 1 && bounds[block + 1] - first <= MOST_ROWS) {
        number(column, first, bounds[block + 1], ofEquals);
        lookUp(comparer, column, first, left, right, from, to, digits);
      } else {
        for (int pair = from; pair < to; pair++) {
          digits[pair] = comparer.digit(column, left[pair], right[pair]);
        }
      }
    }
  }

  private void number(Column column, int first, int end, int ofEquals) {
    int[] rowStarts = column.rowStarts();
    int[] starts = column.valueStarts();
    byte[] bytes = column.bytes();
    int values = 1;
    for (int row = first; row < end; row++) {
      int from = starts[rowStarts[row]];
      int length = starts[rowStarts[row + 1]] - from;
      int count = rowStarts[row + 1] - rowStarts[row];
      // It tells all about a missing value or a short one.
      long signature =
          (ByteReader.paddedLongAt(bytes, from) & ~(-1L << (8 * Math.min(length, 6))))
              | (long) Math.min(length, 0x3FFF) << 48
              | (long) Math.min(count, 2) << 62;
      boolean isShort = length <= 6 && count <= 1;
      int value = 0;
      while (value < values
          && (signatures[value] != signature
              || !(isShort || areEqual(column, row, rowOfValue[value])))) {
        value++;
      }
      if (value == values) {
        introduce(values++, row, signature, ofEquals);
      }
      valueOfRow[row - first] = value;
    }
  }

  private void introduce(int value, int row, long signature, int ofEquals) {
    signatures[value] = signature;
    rowOfValue[value] = row;
    for (int other = 1; other < value; other++) {
      table[value * SIDE + other] = UNKNOWN;
      table[other * SIDE + value] = UNKNOWN;
    }
    table[value * SIDE + value] = ofEquals;
  }

  private void lookUp(
      Comparer comparer,
      Column column,
      int first,
      int[] left,
      int[] right,
      int from,
      int to,
      int[] digits) {
    for (int pair = from; pair < to; pair++) {
      int one = valueOfRow[left[pair] - first];
      int other = valueOfRow[right[pair] - first];
      int digit = table[one * SIDE + other];
      if (digit == UNKNOWN) {
        digit = comparer.digit(column, left[pair], right[pair], one != other);
        table[one * SIDE + other] = digit;
        table[other * SIDE + one] = digit;
      }
      digits[pair] = digit;
    }
  }

  private static boolean areEqual(Column column, int row, int otherRow) {
    int[] starts = column.valueStarts();
    int first = column.rowStarts()[row];
    int other = column.rowStarts()[otherRow];
    int count = column.count(row);
    if (count != column.count(otherRow)) {
      return false;
    }
    for (int value = 1; value < count; value++) {
      if (column.length(first + value) != column.length(other + value)) {
        return false;
      }
    }
    return Arrays.equals(
        column.bytes(),
        starts[first],
        starts[first + count],
        column.bytes(),
        starts[other],
        starts[other + count]);
  }
}
