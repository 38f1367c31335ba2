package org.evenmatch.format.parquet;

import org.evenmatch.format.BadRecord;

/** Takes the texts of one Parquet column, row by row. */
interface ParquetCells {
  void startRow();

  /** Adds a value to the row, in bytes that should be UTF-8. */
  void add(byte[] bytes, int start, int length);

  /** Notes that the row is no good record. */
  void spoilRow(BadRecord cause);
}
