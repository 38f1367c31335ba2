package org.evenmatch.score.measure;

import java.util.Arrays;
import org.evenmatch.job.Comparison;
import org.evenmatch.record.Column;
import org.evenmatch.score.kernel.Utf8;

/** The levels of one comparison that test one field, for one thread. */
public final class Comparer {
  private final int field;
  private final int levels;
  private final long unit;
  private final Measure<?>[] measures;
  private final Comparison alone;

  /** For the field {@code name} of a comparison, which is the model's field of this number. */
  public Comparer(Comparison comparison, String name, int field, long unit, Measures measures) {
    this.field = field;
    this.levels = comparison.levels().size();
    this.unit = unit;
    this.measures = measures.of(comparison, name);
    alone =
        new Comparison(
            name,
            comparison.levels().stream().filter(l -> comparison.fieldOf(l).equals(name)).toList(),
            0);
  }

  /** A comparison of just these levels. */
  public Comparison alone() {
    return alone;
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
