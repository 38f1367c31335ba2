package org.evenmatch.format.chunk;

import java.util.Map;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.KnownRecords;
import org.jspecify.annotations.Nullable;

/** Collects the {@link KnownRecords#DIGESTS} of a chunk. */
public final class DigestColumn {
  /** Its open row is the latest that got a digest. */
  private @Nullable ColumnBuilder column;

  /** Rows must rise, and those that are passed over have no digest. */
  public void add(int row, byte[] digest, int length) {
    column = column == null ? new ColumnBuilder() : column;
    endRows(column, row).add(digest, 0, length);
  }

  /** Takes a row's digest back, if it has one. Only the chunk's latest row can lose it. */
  public void remove(int row) {
    if (column != null && column.rows() == row) {
      column.clearOpenRow();
    }
  }

  /** Adds the column to a chunk's fields if any row has a digest, and starts anew. */
  void moveTo(Map<String, Column> fields, int rows) {
    if (column != null) {
      fields.put(KnownRecords.DIGESTS, endRows(column, rows).build());
      column = null;
    }
  }

  private static ColumnBuilder endRows(ColumnBuilder builder, int rows) {
    while (builder.rows() < rows) {
      builder.endRow();
    }
    return builder;
  }
}
