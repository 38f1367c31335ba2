package org.evenmatch.score.measure;

import java.util.Arrays;
import org.evenmatch.record.Column;

/**
 * One field of a strip of rows, as distinct values.
 *
 * @param starts row r has the values {@code ids[starts[r]]} up to {@code ids[starts[r + 1]]}
 */
public record FieldValues(Dictionary values, int[] starts, int[] ids) {
  public static FieldValues of(Column column, int firstRow, int rows) {
    int firstValue = column.rowStarts()[firstRow];
    int[] starts = new int[rows + 1];
    Arrays.setAll(starts, row -> column.rowStarts()[firstRow + row] - firstValue);
    int[] ids = new int[starts[rows]];
    Dictionary values = new Dictionary(rows);
    for (int i = 0; i < ids.length; i++) {
      ids[i] =
          values.add(
              column.bytes(), column.start(firstValue + i), column.start(firstValue + i + 1));
    }
    return new FieldValues(values, starts, ids);
  }

  public int rows() {
    return starts.length - 1;
  }

  public int count(int row) {
    return starts[row + 1] - starts[row];
  }

  /** A number below {@link #keyCount} that only rows with the same values share. */
  public int key(int row) {
    return switch (count(row)) {
      case 0 -> 0;
      case 1 -> 1 + ids[starts[row]];
      default -> 1 + values.size() + row;
    };
  }

  public int keyCount() {
    return 1 + values.size() + rows();
  }
}
