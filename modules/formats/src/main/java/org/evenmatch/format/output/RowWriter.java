package org.evenmatch.format.output;

import java.nio.charset.StandardCharsets;
import org.evenmatch.record.Column;

/**
 * Writes a table to a stream: for each row its text columns in order, then its fields, or its
 * number if the table has one. A failure of the stream is an {@link java.io.UncheckedIOException}.
 */
public interface RowWriter {
  void text(byte[] utf8, int offset, int length);

  default void text(String value) {
    byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
    text(utf8, 0, utf8.length);
  }

  /** Writes the values of a column's row. One is written bare, and several as a list. */
  void field(Column values, int row);

  /** Like {@link #field}, but any number of values is a list. */
  void list(Column values, int row);

  /** Writes the next values of a list that {@link #list} will end. Parquet needs whole lists. */
  default void partOfList(Column values, int row) {
    throw new UnsupportedOperationException();
  }

  void number(double value);

  void endRow();

  /** Completes the table and flushes the stream, which stays open. */
  void finish();
}
