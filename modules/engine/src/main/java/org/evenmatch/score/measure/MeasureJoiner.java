package org.evenmatch.score.measure;

import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/** Makes lines from the pairs of values that any {@link Measure} finds. */
final class MeasureJoiner<I> implements Joiner<MeasureJoiner.Index<I>> {
  record Index<I>(FieldLists field, I values) {}

  private final Measure<I> measure;
  private final int levels;

  /** Each of the measure's levels must imply the next. */
  MeasureJoiner(Measure<I> measure, int levels) {
    this.measure = measure;
    this.levels = levels;
  }

  @Override
  public Index<I> index(FieldLists field) {
    return new Index<>(field, measure.index(field.values));
  }

  @Override
  public long heapBytes(Index<I> index) {
    return measure.heapBytes(index.values);
  }

  @Override
  public long scratchBytes(Index<I> index) {
    return measure.scratchBytes(index.values);
  }

  @Override
  public long keptLines(Index<I> left) {
    return (long) levels * left.field.keepers;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public ValueLines[] join(Index<I> left, Index<I> right) {
    LineTable table = new LineTable(levels, left.field, right.field);
    boolean itself = left.field == right.field;
    measure.join(
        left.values,
        right.values,
        (value, other, level) -> {
          if (level != Measure.NONE && !(itself && table.isBefore(other, value))) {
            right.field.addRows(other, table.line(level, value));
          }
        });
    return table.cumulated();
  }

  @Override
  public double cost(FieldLists sample) {
    return Math.pow(sample.distinctPerRow(), 2) * measure.cost(sample.meanLength());
  }

  /** For each of some conditions and each left value, a line that is made when it gets a bit. */
  static final class LineTable {
    private final long[][] @Nullable [] lines;
    private final int[] keepers;
    private final FieldLists right;

    LineTable(int conditions, FieldLists left, FieldLists right) {
      this.right = right;
      keepers = left.keeperOfValue;
      lines = new long[conditions][left.values.size()][];
    }

    /** In a strip with itself, whether no row of one value comes after a row of another. */
    boolean isBefore(int value, int other) {
      return right.lastRow(value) <= right.firstRow(other);
    }

    long[] line(int condition, int value) {
      long[] line = lines[condition][keepers[value]];
      if (line == null) {
        line = right.newLine();
        lines[condition][keepers[value]] = line;
      }
      return line;
    }

    /** Each condition's lines, with the bits of the conditions before it. */
    ValueLines[] cumulated() {
      ValueLines[] all = new ValueLines[lines.length];
      for (int condition = 0; condition < all.length; condition++) {
        long[] @Nullable [] own = lines[condition];
        for (int value = 0; condition > 0 && value < own.length; value++) {
          long[] stricter = lines[condition - 1][value];
          long[] line = own[value];
          if (line == null) {
            own[value] = stricter;
          } else if (stricter != null) {
            Lines.unite(line, stricter, line);
          }
        }
        all[condition] = value -> own[value];
      }
      return all;
    }
  }
}
