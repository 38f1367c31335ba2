package org.evenmatch.score.measure;

import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/** Equality. A value's line is that of the equal right value, so a join keeps none. */
final class ExactJoiner implements Joiner<FieldLists> {
  @Override
  public FieldLists index(FieldLists field) {
    return field;
  }

  @Override
  public long heapBytes(FieldLists index) {
    return 0;
  }

  @Override
  public long keptLines(FieldLists left) {
    return 0;
  }

  @Override
  public ValueLines[] join(FieldLists left, FieldLists right) {
    return new ValueLines[] {new Lookup(left, right)};
  }

  @Override
  public double cost(FieldLists sample) {
    return 0;
  }

  private static final class Lookup implements ValueLines {
    private final FieldLists right;

    /** For each left value, the equal right one or -1. */
    private final int[] equals;

    private final long[] line;

    @SuppressWarnings("ReferenceEquality")
    Lookup(FieldLists left, FieldLists right) {
      this.right = right;
      equals = new int[left.values.size()];
      for (int value = 0; value < equals.length; value++) {
        if (left == right) {
          equals[value] = left.rowCount(value) > 1 ? value : -1;
        } else {
          equals[value] = right.values.find(left.values, value);
        }
      }
      line = right.newLine();
    }

    @Override
    public boolean mayHit(int value) {
      return equals[value] >= 0;
    }

    @Override
    public long @Nullable [] of(int value) {
      int equal = equals[value];
      if (equal < 0) {
        return null;
      }
      long[] whole = right.line(equal);
      if (whole != null) {
        return whole;
      }
      Lines.clear(line);
      right.addRows(equal, line);
      return line;
    }
  }
}
