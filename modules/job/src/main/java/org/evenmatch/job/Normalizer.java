package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.evenmatch.record.Column;
import org.evenmatch.record.Text;

/** Rewrites one UTF-8 value. An instance serves one thread. */
@FunctionalInterface
interface Normalizer {
  /** Adds any number of results. Blank and repeated ones are dropped there. */
  void apply(byte[] utf8, int offset, int length, FieldBuilder results);

  /** Normalizes a column that has no blank or repeated values. */
  default Column applyToAll(Column input) {
    return applyToAll(input, new FieldBuilder(input));
  }

  /** Like {@link #applyToAll(Column)}, into an empty builder of the caller's size. */
  default Column applyToAll(Column input, FieldBuilder field) {
    int[] rowStarts = input.rowStarts();
    int[] starts = input.valueStarts();
    for (int row = 0; row < input.rows(); row++) {
      for (int value = rowStarts[row]; value < rowStarts[row + 1]; value++) {
        apply(input.bytes(), starts[value], starts[value + 1] - starts[value], field);
      }
      field.endRow();
    }
    return field.build();
  }

  /** The values of several columns, without those that are blank or repeated in a row. */
  static Column pool(Column... inputs) {
    int values = 0;
    int byteSize = 0;
    for (Column input : inputs) {
      values = Math.addExact(values, input.values());
      byteSize = Math.addExact(byteSize, input.byteSize());
    }
    FieldBuilder field = new FieldBuilder(inputs[0].rows(), values, byteSize);
    for (int row = 0; row < inputs[0].rows(); row++) {
      for (Column input : inputs) {
        field.addRow(input, row);
      }
      field.endRow();
    }
    return field.build();
  }

  /**
   * The same for columns that each have no blank or repeated values. Runs of rows in which only the
   * fullest column has values are copied at once.
   */
  static Column poolClean(Column... inputs) {
    int rows = inputs[0].rows();
    Column fullest = inputs[0];
    int byteSize = 0;
    int[] allStarts = new int[rows + 1];
    for (Column input : inputs) {
      fullest = input.values() > fullest.values() ? input : fullest;
      byteSize = Math.addExact(byteSize, input.byteSize());
      int[] rowStarts = input.rowStarts();
      for (int row = 0; row <= rows; row++) {
        allStarts[row] += rowStarts[row];
      }
    }
    FieldBuilder field = new FieldBuilder(rows, allStarts[rows], byteSize);
    int run = 0;
    for (int row = 0; row < rows; row++) {
      if (allStarts[row + 1] - allStarts[row] > fullest.count(row)) {
        field.addRows(fullest, run, row);
        for (Column input : inputs) {
          field.addRow(input, row);
        }
        field.endRow();
        run = row + 1;
      }
    }
    field.addRows(fullest, run, rows);
    return field.build();
  }

  /** Whether some row has several values. */
  static boolean hasLists(Column column) {
    int counts = 0;
    for (int row = 0; row < column.rows(); row++) {
      counts |= column.count(row);
    }
    return counts > 1;
  }

  /** The rows of a column without lists, with a new value for each old one unless it is blank. */
  static Column withValues(Column rows, int[] valueStarts, byte[] bytes) {
    Column column = new Column(rows.rows(), rows.rowStarts(), valueStarts, bytes);
    boolean isClean = true;
    for (int value = 0; value < rows.values() && isClean; value++) {
      isClean = !Text.isBlank(bytes, column.start(value), column.length(value));
    }
    return isClean ? column : pool(column);
  }

  /** A quick way to a normalizer's results for its usual values. */
  interface Shortcut {
    /** Adds the results and returns true, or else adds nothing. */
    boolean tryApply(byte[] utf8, int from, int to, FieldBuilder results);
  }

  /** This normalizer, for the values that a shortcut leaves to it. */
  default Normalizer unless(Shortcut shortcut) {
    return (utf8, offset, length, results) -> {
      if (!shortcut.tryApply(utf8, offset, offset + length, results)) {
        apply(utf8, offset, length, results);
      }
    };
  }

  static Normalizer ofText(UnaryOperator<String> rewrite) {
    return ofTexts(text -> List.of(rewrite.apply(text)));
  }

  static Normalizer ofTexts(Function<String, List<String>> rewrite) {
    return (utf8, offset, length, results) -> {
      for (String result :
          rewrite.apply(new String(utf8, offset, length, StandardCharsets.UTF_8))) {
        byte[] bytes = result.getBytes(StandardCharsets.UTF_8);
        results.add(bytes, 0, bytes.length);
      }
    };
  }
}
