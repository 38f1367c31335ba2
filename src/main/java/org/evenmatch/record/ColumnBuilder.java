package org.evenmatch.record;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import org.evenmatch.base.ByteWriter;

/** Builds a {@link Column} row by row. It keeps values exactly as given. */
public final class ColumnBuilder {
  private final IntArrayList rowStarts;
  private final IntArrayList valueStarts;
  private final ByteWriter bytes;

  public ColumnBuilder() {
    this(1, 1, 256);
  }

  /** Starts with room for a column a little larger than this one. */
  public ColumnBuilder(Column like) {
    this(like.rows(), like.values(), like.byteSize());
  }

  private ColumnBuilder(int rows, int values, int byteSize) {
    rowStarts = new IntArrayList(rows + rows / 16 + 1);
    valueStarts = new IntArrayList(values + values / 16 + 1);
    bytes = new ByteWriter(byteSize + byteSize / 16);
    rowStarts.add(0);
    valueStarts.add(0);
  }

  /** Adds a value to the open row. */
  public void add(byte[] utf8, int offset, int length) {
    bytes.write(utf8, offset, length);
    valueStarts.add(bytes.size());
  }

  public void add(String value) {
    byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
    add(utf8, 0, utf8.length);
  }

  public void endRow() {
    rowStarts.add(valueStarts.size() - 1);
  }

  /** Copies one row of another column and ends it. */
  public void addRow(Column source, int row) {
    for (int value = source.rowStarts()[row]; value < source.rowStarts()[row + 1]; value++) {
      add(source.bytes(), source.start(value), source.length(value));
    }
    endRow();
  }

  public int rows() {
    return rowStarts.size() - 1;
  }

  public int byteSize() {
    return bytes.size();
  }

  /** The ended rows. The column shares this builder's arrays, so {@link #clear} spoils it. */
  public Column build() {
    return new Column(rows(), rowStarts.elements(), valueStarts.elements(), bytes.array());
  }

  public void clear() {
    rowStarts.size(1);
    valueStarts.size(1);
    bytes.truncate(0);
  }
}
