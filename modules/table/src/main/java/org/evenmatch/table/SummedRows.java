package org.evenmatch.table;

import org.jspecify.annotations.Nullable;

/** The rows of two layers, without each pair of a row and one that cancels it. */
final class SummedRows extends RowCursor {
  private final RowCursor upper;
  private final RowCursor lower;
  private @Nullable KeyedRow repeated;
  private long repeats;

  SummedRows(RowCursor upper, RowCursor lower) {
    this.upper = upper;
    this.lower = lower;
  }

  @Override
  protected @Nullable KeyedRow fetch() {
    while (repeats == 0) {
      KeyedRow above = upper.peek();
      KeyedRow below = lower.peek();
      if (above == null || (below != null && below.compareTo(above) < 0)) {
        return lower.take();
      }
      long sum = takeEqual(upper, above) + takeEqual(lower, above);
      repeated = new KeyedRow(above.hash(), above.key(), above.value(), sum < 0);
      repeats = Math.abs(sum);
    }
    repeats--;
    return repeated;
  }

  private static long takeEqual(RowCursor rows, KeyedRow wanted) {
    long sum = 0;
    for (KeyedRow row; (row = rows.peek()) != null && row.compareTo(wanted) == 0; ) {
      sum += row.cancels() ? -1 : 1;
      var _ = rows.take();
    }
    return sum;
  }
}
