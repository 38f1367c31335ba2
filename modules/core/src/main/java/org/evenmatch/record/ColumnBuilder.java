package org.evenmatch.record;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteSearch;
import org.evenmatch.base.ByteWriter;

/** Builds a {@link Column} row by row. It keeps values exactly as given. */
public final class ColumnBuilder {
  private final ByteWriter bytes;
  private int[] rowStarts;
  private int[] valueStarts;
  private int rows;
  private int values;

  public ColumnBuilder() {
    this(0, 0, 0);
  }

  /** Starts with room for a column a little larger than this one. */
  public ColumnBuilder(Column like) {
    this(like.rows(), like.values(), like.byteSize());
  }

  /** Starts with room for a little more than this. */
  public ColumnBuilder(int rows, int values, int byteSize) {
    rowStarts = new int[rows + 16];
    valueStarts = new int[values + values / 16 + 16];
    bytes = new ByteWriter(byteSize + byteSize / 16 + 256);
  }

  /** Adds a value to the open row. */
  public void add(byte[] utf8, int offset, int length) {
    bytes.writeValue(utf8, offset, length);
    endValue();
  }

  /** Starts a value, which the next one that is added continues. */
  public void begin(byte[] utf8, int offset, int length) {
    bytes.writeValue(utf8, offset, length);
  }

  /** The same, with a space between the two. */
  public void beginWithSpace(byte[] utf8, int offset, int length) {
    begin(utf8, offset, length);
    bytes.writeByte(' ');
  }

  /**
   * Adds the bytes up to the first from 0xF8 on, which UTF-8 lacks. Returns the offset of that
   * byte, after which the array must have seven more.
   */
  public int addUtf8(byte[] text, int from) {
    int shift = bytes.size() - from;
    byte[] target = bytes.array();
    int at = from - Long.BYTES;
    long marks;
    do {
      at += Long.BYTES;
      if (at + shift > target.length - Long.BYTES) {
        bytes.truncate(at + shift);
        target = bytes.room(Long.BYTES);
      }
      long word = ByteReader.longAt(text, at);
      ByteWriter.setLong(target, at + shift, word);
      marks = ByteSearch.beyondUtf8(word);
    } while (marks == 0);
    at += Long.numberOfTrailingZeros(marks) >>> 3;
    bytes.truncate(at + shift);
    endValue();
    return at;
  }

  /** Adds a value and returns true if it is ASCII, or else adds nothing. */
  public boolean addAscii(char[] chars, int offset, int length) {
    boolean ascii = bytes.writeAscii(chars, offset, length);
    if (ascii) {
      endValue();
    }
    return ascii;
  }

  private void endValue() {
    if (++values == valueStarts.length) {
      valueStarts = grown(valueStarts);
    }
    valueStarts[values] = bytes.size();
  }

  public void add(String value) {
    byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
    add(utf8, 0, utf8.length);
  }

  /** Adds a value in two pieces. */
  public void add(byte[] prefix, byte[] utf8, int offset, int length) {
    bytes.writeValue(prefix, 0, prefix.length);
    add(utf8, offset, length);
  }

  /** The number of values in the open row. */
  public int openValues() {
    return values - rowStarts[rows];
  }

  /** A view of a value of the open row. */
  public ByteBuffer openValue(int index) {
    int value = rowStarts[rows] + index;
    return ByteBuffer.wrap(
        bytes.array(), valueStarts[value], valueStarts[value + 1] - valueStarts[value]);
  }

  public boolean hasOpenValue(byte[] utf8, int offset, int length) {
    for (int value = rowStarts[rows]; value < values; value++) {
      if (Arrays.equals(
          bytes.array(),
          valueStarts[value],
          valueStarts[value + 1],
          utf8,
          offset,
          offset + length)) {
        return true;
      }
    }
    return false;
  }

  /** Removes the values of the open row. */
  public void clearOpenRow() {
    values = rowStarts[rows];
    bytes.truncate(valueStarts[values]);
  }

  public void endRow() {
    if (++rows == rowStarts.length) {
      rowStarts = grown(rowStarts);
    }
    rowStarts[rows] = values;
  }

  /** Copies one row of another column and ends it. */
  public void addRow(Column source, int row) {
    for (int value = source.rowStarts()[row]; value < source.rowStarts()[row + 1]; value++) {
      add(source.bytes(), source.start(value), source.length(value));
    }
    endRow();
  }

  /** Copies all rows of another column. No row may be open. */
  public void addAll(Column source) {
    rowStarts = IntArrays.grow(rowStarts, rows + source.rows() + 1);
    valueStarts = IntArrays.grow(valueStarts, values + source.values() + 1);
    for (int row = 1; row <= source.rows(); row++) {
      rowStarts[rows + row] = values + source.rowStarts()[row];
    }
    for (int value = 1, shift = bytes.size(); value <= source.values(); value++) {
      valueStarts[values + value] = shift + source.start(value);
    }
    bytes.write(source.bytes(), 0, source.byteSize());
    rows += source.rows();
    values += source.values();
  }

  /** Adds a row that {@link Column#writeRow} wrote. */
  public void readRow(ByteReader in) {
    for (int left = in.readVarInt(); left > 0; left--) {
      int length = in.readVarInt();
      add(in.array(), in.position(), length);
      in.skip(length);
    }
    endRow();
  }

  public int rows() {
    return rows;
  }

  public int byteSize() {
    return bytes.size();
  }

  /** The ended rows. The column shares this builder's arrays, so {@link #clear} spoils it. */
  public Column build() {
    return new Column(rows, rowStarts, valueStarts, bytes.array());
  }

  /** A builder with the same rows, and room for so many times as much. */
  public ColumnBuilder enlarged(int factor) {
    Column sample = build();
    ColumnBuilder larger =
        new ColumnBuilder(
            sample.rows() * factor, sample.values() * factor, sample.byteSize() * factor);
    larger.addAll(sample);
    return larger;
  }

  public void clear() {
    rows = 0;
    values = 0;
    bytes.truncate(0);
  }

  private static int[] grown(int[] starts) {
    return Arrays.copyOf(starts, starts.length + starts.length / 2);
  }
}
