package org.evenmatch.score.measure;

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
  public ValueLines[] join(Index<I> left, Index<I> right) {
    HitLines[] lines = HitLines.of(levels, left.field, right.field);
    measure.join(
        left.values,
        right.values,
        (value, other, level) -> {
          for (int holds = level; level != Measure.NONE && holds < levels; holds++) {
            lines[holds].add(value, other);
          }
        });
    return lines;
  }

  @Override
  public double cost(FieldLists sample) {
    return Math.pow(sample.distinctPerRow(), 2) * measure.cost(sample.meanLength());
  }
}
