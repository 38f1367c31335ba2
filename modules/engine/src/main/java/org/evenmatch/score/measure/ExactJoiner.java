package org.evenmatch.score.measure;

import java.util.Arrays;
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
    private final Translation equals;
    private final long[] line;

    @SuppressWarnings("ReferenceEquality")
    Lookup(FieldLists left, FieldLists right) {
      this.right = right;
      equals =
          new Translation(left.values.size()) {
            @Override
            int find(int value) {
              if (left != right) {
                return right.values.find(left.values, value);
              }
              return left.rowCount(value) > 1 ? value : -1;
            }
          };
      line = right.newLine();
    }

    @Override
    public long @Nullable [] of(int value) {
      int equal = equals.of(value);
      if (equal < 0) {
        return null;
      }
      long[] whole = right.line(equal);
      if (whole != null) {
        return whole;
      }
      Arrays.fill(line, 0);
      right.addRows(equal, line);
      return line;
    }
  }
}
