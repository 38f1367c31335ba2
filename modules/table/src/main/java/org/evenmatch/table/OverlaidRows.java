package org.evenmatch.table;

import org.jspecify.annotations.Nullable;

/** The rows of an upper layer, and those of a lower one whose keys the upper lacks. */
public final class OverlaidRows extends RowCursor {
  private final RowCursor upper;
  private final RowCursor lower;

  public OverlaidRows(RowCursor upper, RowCursor lower) {
    this.upper = upper;
    this.lower = lower;
  }

  @Override
  protected @Nullable KeyedRow fetch() {
    KeyedRow above = upper.peek();
    KeyedRow below = lower.peek();
    if (above == null || (below != null && below.compareKeys(above) < 0)) {
      return lower.take();
    }
    lower.forEachAt(above, _ -> {});
    return upper.take();
  }
}
