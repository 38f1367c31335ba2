package org.evenmatch.job;

import org.evenmatch.record.Column;

/** A normalizer that changes few values. It searches a whole column's bytes for them at once. */
record SparseNormalizer(Search search, Normalizer rewrite) implements Normalizer {
  /** Finds a byte in each value that the rewrite changes, and perhaps in others. */
  interface Search {
    /** The first such byte's offset, or else {@code to}. */
    int next(byte[] utf8, int from, int to);
  }

  @Override
  public void apply(byte[] utf8, int offset, int length, FieldBuilder results) {
    if (search.next(utf8, offset, offset + length) < offset + length) {
      rewrite.apply(utf8, offset, length, results);
    } else {
      results.add(utf8, offset, length);
    }
  }

  @Override
  public Column applyToAll(Column input) {
    int end = input.byteSize();
    int found = search.next(input.bytes(), 0, end);
    if (found == end) {
      return input;
    }
    FieldBuilder field = new FieldBuilder(input);
    int[] rowStarts = input.rowStarts();
    int row = 0;
    while (found < end) {
      int first = row;
      while (input.start(rowStarts[row + 1]) <= found) {
        row++;
      }
      field.addRows(input, first, row);
      for (int value = rowStarts[row]; value < rowStarts[row + 1]; value++) {
        rewrite.apply(input.bytes(), input.start(value), input.length(value), field);
      }
      field.endRow();
      found = search.next(input.bytes(), input.start(rowStarts[++row]), end);
    }
    field.addRows(input, row, input.rows());
    return field.build();
  }
}
