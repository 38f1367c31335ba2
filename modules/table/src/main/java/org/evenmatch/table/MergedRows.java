package org.evenmatch.table;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * All rows of several cursors. Of rows that the order holds equal, the earlier cursor's go first.
 */
public final class MergedRows extends RowCursor {
  private record Head(KeyedRow row, int cursor) {}

  private final List<RowCursor> cursors;
  private final PriorityQueue<Head> heads;

  public MergedRows(List<RowCursor> cursors, Comparator<KeyedRow> order) {
    this.cursors = cursors;
    heads =
        new PriorityQueue<>(Comparator.comparing(Head::row, order).thenComparingInt(Head::cursor));
    for (int cursor = 0; cursor < cursors.size(); cursor++) {
      advance(cursor);
    }
  }

  @Override
  protected @Nullable KeyedRow fetch() {
    Head head = heads.poll();
    if (head == null) {
      return null;
    }
    advance(head.cursor());
    return head.row();
  }

  private void advance(int cursor) {
    KeyedRow row = cursors.get(cursor).take();
    if (row != null) {
      heads.add(new Head(row, cursor));
    }
  }
}
