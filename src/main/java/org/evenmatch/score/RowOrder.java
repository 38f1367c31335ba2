package org.evenmatch.score;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.evenmatch.record.Column;
import org.evenmatch.score.kernel.Utf8;

/**
 * Orders a block so that neighbouring rows have the same outcomes, which makes long runs, and the
 * same values, which makes small dictionaries. Rows are sorted by which fields they lack, and then
 * by the fields whose levels vary most in a sample of pairs.
 */
final class RowOrder {
  /** Smaller blocks are sorted only by their missing fields, as more would not pay. */
  private static final int SAMPLE_FROM = 200;

  private static final int MAX_SAMPLES = 2000;
  private static final int MAX_SORT_FIELDS = 4;

  private RowOrder() {}

  static int[] of(Column[] fields, Comparer[] comparers) {
    int[] order = new int[fields[0].rows()];
    Arrays.setAll(order, row -> row);
    if (order.length >= SAMPLE_FROM) {
      for (Comparer comparer : mostVaried(fields, comparers).reversed()) {
        order = sortBy(order, valueKeys(fields[comparer.field()], comparer.isNumeric()));
      }
    }
    return sortBy(order, missingKeys(fields));
  }

  private static List<Comparer> mostVaried(Column[] fields, Comparer[] comparers) {
    double[] variety = new double[comparers.length];
    Arrays.setAll(variety, c -> variety(fields[comparers[c].field()], comparers[c]));
    return IntStream.range(0, comparers.length)
        .boxed()
        .sorted(Comparator.comparingDouble(c -> -variety[c]))
        .limit(MAX_SORT_FIELDS)
        .map(c -> comparers[c])
        .toList();
  }

  /** The part of the sampled pairs that have the field and not its commonest level. */
  private static double variety(Column column, Comparer comparer) {
    int samples = Math.min(MAX_SAMPLES, column.rows() / 8);
    SplittableRandom random = new SplittableRandom(0);
    int[] counts = new int[Measure.NONE];
    int present = 0;
    int commonest = 0;
    for (int i = 0; i < samples; i++) {
      int left = random.nextInt(column.rows());
      int right = random.nextInt(column.rows());
      if (column.count(left) > 0 && column.count(right) > 0) {
        present++;
        commonest = Math.max(commonest, ++counts[comparer.digit(column, left, right)]);
      }
    }
    return (double) (present - commonest) / samples;
  }

  private static int[] valueKeys(Column column, boolean numeric) {
    int[] keys = new int[column.rows()];
    for (int row = 0; row < keys.length; row++) {
      if (column.count(row) > 0) {
        int value = column.rowStarts()[row];
        keys[row] = key(column.bytes(), column.start(value), column.start(value + 1), numeric);
      }
    }
    return keys;
  }

  /** Numbers go by size. Texts go by length, with equal ones together. */
  private static int key(byte[] bytes, int from, int to, boolean numeric) {
    BigDecimal number = numeric ? Decimals.parse(bytes, from, to) : null;
    if (number != null) {
      int bits = Float.floatToIntBits(number.floatValue());
      return bits ^ (bits >> 31 >>> 1);
    }
    return Math.min(1023, Utf8.count(bytes, from, to)) << 21
        | Dictionary.hash(bytes, from, to) >>> 11;
  }

  private static int[] missingKeys(Column[] fields) {
    int[] keys = new int[fields[0].rows()];
    for (Column column : fields) {
      for (int row = 0; row < keys.length; row++) {
        keys[row] = Integer.rotateLeft(keys[row], 1) ^ (column.count(row) == 0 ? 1 : 0);
      }
    }
    return keys;
  }

  /** A stable sort by each row's key. */
  private static int[] sortBy(int[] order, int[] keys) {
    long[] entries = new long[order.length];
    for (int place = 0; place < order.length; place++) {
      entries[place] = (long) keys[order[place]] << 32 | place;
    }
    Arrays.sort(entries);
    int[] sorted = new int[order.length];
    for (int place = 0; place < order.length; place++) {
      sorted[place] = order[(int) entries[place]];
    }
    return sorted;
  }
}
