package org.evenmatch.warmup;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;

/** The second night of a {@link JobWarmUp}. */
final class WarmUpChanges {
  private static final int ROWS_PER_CHANGE = 150;

  private WarmUpChanges() {}

  /** Copies a few rows. Each copy is a new record, or it replaces or deletes its neighbour. */
  static RecordChunk of(RecordChunk first) {
    int[] rows =
        IntStream.iterate(1, row -> row < first.rows(), row -> row + ROWS_PER_CHANGE).toArray();
    ColumnBuilder ids = new ColumnBuilder();
    BitSet deletions = new BitSet();
    for (int change = 0; change < rows.length; change++) {
      ids.add(first.ids().text(rows[change] - 1) + (change % 3 == 0 ? "a" : ""));
      ids.endRow();
      deletions.set(change, change % 6 == 5);
    }
    return new RecordChunk(ids.build(), Chunks.select(first, rows).fields(), deletions);
  }
}
