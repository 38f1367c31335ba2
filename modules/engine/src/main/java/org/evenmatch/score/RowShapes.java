package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.stream.IntStream;
import org.evenmatch.record.Column;

/**
 * A row's <i>shape</i> has a bit for each field, set if the text has the field's commonest length.
 * That length is often 0, so rows of one shape lack the same fields and share most flags and codes.
 */
final class RowShapes {
  private static final int LENGTHS = 64;

  /** A length is no sign of equal text unless one row in so many has it. */
  private static final int LEAST_SHARE = 3;

  private RowShapes() {}

  /** The fields that divide the rows most evenly get the highest bits. */
  static long[] of(Column[] fields) {
    int rows = fields[0].rows();
    int[] usual = new int[fields.length];
    int[] minority = new int[fields.length];
    for (int field = 0; field < fields.length; field++) {
      int[] counts = countLengths(fields[field]);
      int best = IntStream.range(0, LENGTHS).reduce(0, (a, b) -> counts[b] > counts[a] ? b : a);
      usual[field] = counts[best] >= rows / LEAST_SHARE ? best : 0;
      minority[field] = Math.min(counts[usual[field]], rows - counts[usual[field]]);
    }
    int[] order = IntStream.range(0, fields.length).toArray();
    IntArrays.stableSort(order, (a, b) -> minority[b] - minority[a]);
    long[] shapes = new long[rows];
    for (int i = 0; i < Math.min(order.length, Long.SIZE) && minority[order[i]] > 0; i++) {
      mark(fields[order[i]], usual[order[i]], shapes);
    }
    return shapes;
  }

  private static int[] countLengths(Column field) {
    int[] counts = new int[LENGTHS];
    for (int row = 0; row < field.rows(); row++) {
      counts[length(field, row)]++;
    }
    return counts;
  }

  private static void mark(Column field, int usual, long[] shapes) {
    for (int row = 0; row < shapes.length; row++) {
      shapes[row] = 2 * shapes[row] + (((length(field, row) ^ usual) - 1) >>> 31);
    }
  }

  private static int length(Column field, int row) {
    return (field.start(field.rowStarts()[row + 1]) - field.start(field.rowStarts()[row]))
        & (LENGTHS - 1);
  }
}
