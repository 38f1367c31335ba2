package org.evenmatch.score.measure;

import java.util.Arrays;
import org.evenmatch.base.Waits;
import org.evenmatch.record.Column;
import org.evenmatch.score.kernel.Utf8;

/** The levels of one comparison that test one field, for one thread. */
public final class Comparer {
  /** From this length on, hashing two lists is cheaper than trying all pairs of their values. */
  private static final int LONG_LIST = 16;

  private final int field;
  private final int levels;
  private final long unit;
  private final Measure<?>[] measures;
  private final int[] firstLevels;

  public Comparer(int field, int levels, long unit, Measure<?>[] measures) {
    this.field = field;
    this.levels = levels;
    this.unit = unit;
    this.measures = measures;
    firstLevels = Arrays.stream(measures).mapToInt(Measure::firstLevel).toArray();
  }

  public int field() {
    return field;
  }

  public boolean isNumeric() {
    return Arrays.stream(measures).anyMatch(WithinMeasure.class::isInstance);
  }

  public int levels() {
    return levels;
  }

  public long unit() {
    return unit;
  }

  /** The lowest digit that it can give. */
  public int firstLevel() {
    return firstLevels.length == 0 ? levels : firstLevels[0];
  }

  /** Whether all pairs of equal values have one digit. */
  public boolean startsWithEquality() {
    return measures.length > 0 && measures[0] instanceof ExactMeasure;
  }

  /** The digit of a pair that lacks the field. */
  public int missing() {
    return levels + 1;
  }

  public int digit(Column column, int leftRow, int rightRow) {
    return digit(column, leftRow, rightRow, false);
  }

  /** {@code differ} tells that the rows are known not to be equal. */
  public int digit(Column column, int leftRow, int rightRow, boolean differ) {
    if (column.count(leftRow) == 0 || column.count(rightRow) == 0) {
      return missing();
    }
    int[] rowStarts = column.rowStarts();
    int[] starts = column.valueStarts();
    byte[] bytes = column.bytes();
    if ((column.count(leftRow) | column.count(rightRow)) == 1) {
      return digit(
          bytes,
          starts,
          rowStarts[leftRow],
          rowStarts[rightRow],
          differ && startsWithEquality() ? 1 : 0);
    }
    boolean hasLongLists = Math.min(column.count(leftRow), column.count(rightRow)) >= LONG_LIST;
    int best = levels;
    for (int m = 0; m < measures.length && best > firstLevels[m]; m++) {
      Measure<?> measure = measures[m];
      int first = firstLevels[m];
      if (hasLongLists && measure instanceof ExactMeasure exact) {
        best = Math.min(best, exact.level(column, leftRow, rightRow));
        continue;
      }
      for (int a = rowStarts[leftRow]; a < rowStarts[leftRow + 1] && best > first; a++) {
        for (int b = rowStarts[rightRow]; b < rowStarts[rightRow + 1] && best > first; b++) {
          Waits.checkInterrupt();
          best =
              Math.min(
                  best,
                  measure.level(bytes, starts[a], starts[a + 1], bytes, starts[b], starts[b + 1]));
        }
      }
    }
    return best;
  }

  private int digit(byte[] bytes, int[] starts, int a, int b, int firstMeasure) {
    Waits.checkInterrupt();
    int best = levels;
    for (int m = firstMeasure; m < measures.length && best > firstLevels[m]; m++) {
      best =
          Math.min(
              best,
              measures[m].level(bytes, starts[a], starts[a + 1], bytes, starts[b], starts[b + 1]));
    }
    return best;
  }

  /** Each measure's index of a strip's values. Immutable. */
  public record Indexed(Object[] indexes, long heapBytes, long scratchBytes) {}

  public Indexed index(Dictionary values) {
    Object[] indexes = new Object[measures.length];
    long heapBytes = 0;
    long scratchBytes = 0;
    for (int m = 0; m < measures.length; m++) {
      indexes[m] = measures[m].index(values);
      heapBytes += measure(m).heapBytes(indexes[m]);
      scratchBytes = Math.max(scratchBytes, measure(m).scratchBytes(indexes[m]));
    }
    return new Indexed(indexes, heapBytes, scratchBytes);
  }

  /** Reports every pair of values that has a level. A side with itself gives both orders. */
  public void join(Indexed left, Indexed right, HitSink hits) {
    for (int m = 0; m < measures.length; m++) {
      measure(m).join(left.indexes[m], right.indexes[m], hits);
    }
  }

  /** About how many nanoseconds a pair the joins take in a tile of these rows. */
  public double cost(Column column, int firstRow, int rows) {
    Dictionary values = FieldValues.of(column, firstRow, rows).values();
    if (values.size() == 0) {
      return 0;
    }
    double share = (double) values.size() / rows;
    double codePoints = Utf8.count(values.bytes(), 0, values.start(values.size()));
    double length = Math.max(1, codePoints / values.size());
    return share * share * Arrays.stream(measures).mapToDouble(m -> m.cost(length)).sum();
  }

  /** Each measure is only ever given the indexes that its own kind made. */
  @SuppressWarnings("unchecked")
  private Measure<Object> measure(int m) {
    return (Measure<Object>) measures[m];
  }
}
