package org.evenmatch.record;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * One field of some rows. A row has any number of UTF-8 values; none means missing.
 *
 * <p>A stored column has its rows, each row's value count, each value's length and the total
 * length, all as {@code var}, and then the values.
 *
 * @param rowStarts row r has the values {@code rowStarts[r]} up to {@code rowStarts[r + 1]}
 * @param valueStarts value v is the bytes {@code valueStarts[v]} up to {@code valueStarts[v + 1]}
 * @param bytes all values, end to end; like the other arrays it may be longer than needed
 */
public record Column(int rows, int[] rowStarts, int[] valueStarts, byte[] bytes) {
  /** The JVM optimizes a method after many short calls far sooner than during a long one. */
  private static final int SIZES_AT_ONCE = 64;

  /** A column in which every row is missing. */
  public static Column missing(int rows) {
    return new Column(rows, new int[rows + 1], new int[1], new byte[0]);
  }

  public static Column of(List<List<String>> rows) {
    ColumnBuilder builder = new ColumnBuilder();
    for (List<String> row : rows) {
      row.forEach(builder::add);
      builder.endRow();
    }
    return builder.build();
  }

  /** The rows of several columns, one after another. */
  public static Column concatenate(List<Column> columns) {
    ColumnBuilder builder =
        new ColumnBuilder(
            columns.stream().mapToInt(Column::rows).sum(),
            columns.stream().mapToInt(Column::values).sum(),
            columns.stream().mapToInt(Column::byteSize).sum());
    columns.forEach(builder::addAll);
    return builder.build();
  }

  /** The bytes of one row's values in several columns. */
  public static int bytes(Column[] columns, int row) {
    int bytes = 0;
    for (Column column : columns) {
      bytes += column.start(column.rowStarts[row + 1]) - column.start(column.rowStarts[row]);
    }
    return bytes;
  }

  /** The number of values in all rows together. */
  public int values() {
    return rowStarts[rows];
  }

  public int byteSize() {
    return valueStarts[values()];
  }

  public int count(int row) {
    return rowStarts[row + 1] - rowStarts[row];
  }

  public int start(int value) {
    return valueStarts[value];
  }

  public int length(int value) {
    return valueStarts[value + 1] - valueStarts[value];
  }

  public String text(int value) {
    return new String(bytes, start(value), length(value), StandardCharsets.UTF_8);
  }

  public List<String> texts(int row) {
    return IntStream.range(rowStarts[row], rowStarts[row + 1]).mapToObj(this::text).toList();
  }

  /** Compares a value with one of another column in UTF-8 byte order. */
  public int compare(int value, Column other, int otherValue) {
    return Arrays.compareUnsigned(
        bytes,
        valueStarts[value],
        valueStarts[value + 1],
        other.bytes,
        other.valueStarts[otherValue],
        other.valueStarts[otherValue + 1]);
  }

  /**
   * A copy holding the rows {@code order[from]} up to {@code order[to - 1]}. It takes one pass for
   * each array, so that in a large column the cache misses of many rows overlap.
   */
  public Column select(int[] order, int from, int to) {
    int count = to - from;
    int[] firstValues = new int[count];
    int[] newRowStarts = new int[count + 1];
    for (int i = 0; i < count; i++) {
      firstValues[i] = rowStarts[order[from + i]];
      newRowStarts[i + 1] = newRowStarts[i] + count(order[from + i]);
    }
    int[] firstBytes = new int[count];
    int[] newValueStarts = new int[newRowStarts[count] + 1];
    for (int i = 0, at = 0; i < count; i++) {
      firstBytes[i] = valueStarts[firstValues[i]];
      for (int value = firstValues[i]; at < newRowStarts[i + 1]; value++, at++) {
        newValueStarts[at + 1] = newValueStarts[at] + length(value);
      }
    }
    byte[] newBytes = new byte[newValueStarts[newRowStarts[count]]];
    for (int i = 0, at = 0; i < count; i++) {
      int end = newValueStarts[newRowStarts[i + 1]];
      System.arraycopy(bytes, firstBytes[i], newBytes, at, end - at);
      at = end;
    }
    return new Column(count, newRowStarts, newValueStarts, newBytes);
  }

  /** Writes the row count, each row's value count, each value's length, and then the bytes. */
  public void writeTo(ByteWriter out) {
    out.writeVar(rows);
    writeSizes(rowStarts, rows, out);
    writeSizes(valueStarts, values(), out);
    out.writeSized(bytes, 0, byteSize());
  }

  private static void writeSizes(int[] starts, int count, ByteWriter out) {
    for (int i = 0; i < count; ) {
      int written = writeShortSizes(starts, i, Math.min(count - i, SIZES_AT_ONCE), out);
      i += written;
      if (written < SIZES_AT_ONCE && i < count) {
        out.writeVar(starts[i + 1] - starts[i]);
        i++;
      }
    }
  }

  /** Writes up to so many sizes while each takes one byte, and returns their number. */
  private static int writeShortSizes(int[] starts, int first, int most, ByteWriter out) {
    int at = out.size();
    byte[] target = out.room(most);
    int count = 0;
    for (; count < most; count++) {
      int size = starts[first + count + 1] - starts[first + count];
      if (size > Byte.MAX_VALUE) {
        break;
      }
      target[at + count] = (byte) size;
    }
    out.truncate(at + count);
    return count;
  }

  /** Seldom less than what {@link #writeTo} writes. */
  public long writtenBytes() {
    return 2L * values() + byteSize() + rows + 32;
  }

  public static Column readFrom(ByteReader in) {
    int rows = in.readVarInt();
    int[] rowStarts = readStarts(in, rows);
    int[] valueStarts = readStarts(in, rowStarts[rows]);
    return new Column(rows, rowStarts, valueStarts, in.readSized());
  }

  private static int[] readStarts(ByteReader in, int count) {
    int[] starts = new int[count + 1];
    byte[] bytes = in.array();
    for (int i = 0, sum = 0; i < count; ) {
      // Nearly all numbers take one byte.
      int first = i;
      for (int shift = in.position() - i; i < count && bytes[shift + i] >= 0; i++) {
        sum += bytes[shift + i];
        starts[i + 1] = sum;
      }
      in.skip(i - first);
      if (i < count) {
        sum += in.readVarInt();
        starts[++i] = sum;
      }
    }
    return starts;
  }

  /** Writes one row, for {@link ColumnBuilder#readRow}. */
  public void writeRow(int row, ByteWriter out) {
    out.writeVar(count(row));
    for (int value = rowStarts[row]; value < rowStarts[row + 1]; value++) {
      out.writeSized(bytes, start(value), length(value));
    }
  }
}
