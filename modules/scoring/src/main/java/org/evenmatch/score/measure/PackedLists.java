package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;

/**
 * Packs a row's long list of like values into a single value, so that columns move it as they move
 * any other. Sub-blocks are stored so.
 *
 * <pre>
 * packed := 0xFF textBytes count value*          no UTF-8 starts so
 * value  := (2 * head + older) tail length middle
 * </pre>
 *
 * A value has its first {@code head} and last {@code tail} bytes from the value before, or if
 * {@code older} is 1 from the one before that.
 */
public final class PackedLists {
  private static final byte MARK = (byte) 0xFF;
  private static final int LEAST_VALUES = 8;

  /** A column with less text in its mean row is not worth packing. */
  private static final int LEAST_ROW_BYTES = 256;

  private PackedLists() {}

  /** The same rows, packed if their lists are long on the whole, and otherwise unpacked. */
  static Column pack(Column column) {
    if (textBytes(column) < (long) LEAST_ROW_BYTES * column.rows()) {
      return unpack(column);
    }
    int firstLong = 0;
    while (firstLong < column.rows() && column.count(firstLong) < LEAST_VALUES) {
      firstLong++;
    }
    if (firstLong == column.rows()) {
      return column;
    }
    ColumnBuilder rows = new ColumnBuilder(column.rows(), column.rows(), column.byteSize() / 6);
    ByteWriter list = new ByteWriter();
    for (int row = 0; row < column.rows(); row++) {
      if (column.count(row) >= LEAST_VALUES && packsWell(column, row, list)) {
        rows.add(list.array(), 0, list.size());
        rows.endRow();
      } else {
        rows.addRow(column, row);
      }
    }
    return rows.build();
  }

  /** The same rows without packed lists. */
  public static Column[] unpack(Column[] columns) {
    return Arrays.stream(columns).map(PackedLists::unpack).toArray(Column[]::new);
  }

  static Column unpack(Column column) {
    long bytes = textBytes(column);
    if (bytes == column.byteSize()) {
      return column;
    }
    ColumnBuilder rows = new ColumnBuilder(column.rows(), column.values(), Math.toIntExact(bytes));
    Reader list = new Reader();
    for (int row = 0; row < column.rows(); row++) {
      for (int value = column.rowStarts()[row]; value < column.rowStarts()[row + 1]; value++) {
        int count = list.read(column.bytes(), column.start(value), column.start(value + 1));
        for (int i = 0; i < count; i++) {
          rows.add(list.text(), list.start(i), list.start(i + 1) - list.start(i));
        }
      }
      rows.endRow();
    }
    return rows.build();
  }

  /** The bytes that a column's values have when they are unpacked. */
  public static long textBytes(Column column) {
    long bytes = 0;
    for (int value = 0; value < column.values(); value++) {
      bytes += textBytes(column.bytes(), column.start(value), column.start(value + 1));
    }
    return bytes;
  }

  private static int textBytes(byte[] bytes, int from, int to) {
    return isPacked(bytes, from, to)
        ? new ByteReader(bytes, from + 1, to - from - 1).readVarInt()
        : to - from;
  }

  static boolean isPacked(byte[] bytes, int from, int to) {
    return from < to && bytes[from] == MARK;
  }

  /** Packs a row, and tells whether that saves over half. */
  private static boolean packsWell(Column column, int row, ByteWriter out) {
    byte[] bytes = column.bytes();
    int[] starts = column.valueStarts();
    int first = column.rowStarts()[row];
    int end = column.rowStarts()[row + 1];
    out.truncate(0);
    out.writeByte(MARK);
    out.writeVar(starts[end] - starts[first]);
    out.writeVar(end - first);
    for (int value = first; value < end; value++) {
      int code = 0;
      int tail = 0;
      for (int model = Math.max(first, value - 2); model < value; model++) {
        int most = Math.min(column.length(value), column.length(model));
        int ownHead = sharedHead(bytes, starts[value], starts[model], most);
        int ownTail = sharedTail(bytes, starts[value + 1], starts[model + 1], most - ownHead);
        if (ownHead + ownTail > code / 2 + tail) {
          code = 2 * ownHead + value - 1 - model;
          tail = ownTail;
        }
      }
      out.writeVar(code);
      out.writeVar(tail);
      out.writeSized(bytes, starts[value] + code / 2, column.length(value) - code / 2 - tail);
    }
    return out.size() < (starts[end] - starts[first]) / 2;
  }

  private static int sharedHead(byte[] bytes, int one, int other, int most) {
    int differs = Arrays.mismatch(bytes, one, one + most, bytes, other, other + most);
    return differs < 0 ? most : differs;
  }

  private static int sharedTail(byte[] bytes, int oneEnd, int otherEnd, int most) {
    int shared = 0;
    for (; shared + Long.BYTES <= most; shared += Long.BYTES) {
      long differs =
          ByteReader.longAt(bytes, oneEnd - shared - Long.BYTES)
              ^ ByteReader.longAt(bytes, otherEnd - shared - Long.BYTES);
      if (differs != 0) {
        return shared + Long.numberOfLeadingZeros(differs) / Byte.SIZE;
      }
    }
    while (shared < most && bytes[oneEnd - shared - 1] == bytes[otherEnd - shared - 1]) {
      shared++;
    }
    return shared;
  }

  /** Unpacks one list at a time. */
  static final class Reader {
    private final ByteWriter text = new ByteWriter();
    private int[] starts = new int[2];

    /** Returns the number of the list's values. A value that is not packed is a list of one. */
    int read(byte[] bytes, int from, int to) {
      if (!isPacked(bytes, from, to)) {
        System.arraycopy(bytes, from, text.room(to - from), 0, to - from);
        starts[1] = to - from;
        return 1;
      }
      ByteReader in = new ByteReader(bytes, from + 1, to - from - 1);
      byte[] out = text.room(in.readVarInt());
      int count = in.readVarInt();
      starts = IntArrays.grow(starts, count + 1);
      for (int value = 0; value < count; value++) {
        int code = in.readVarInt();
        int tail = in.readVarInt();
        int middle = in.readVarInt();
        int model = Math.max(0, value - 1 - code % 2);
        int at = starts[value] + code / 2;
        starts[value + 1] = at + middle + tail;
        System.arraycopy(out, starts[model], out, starts[value], code / 2);
        System.arraycopy(bytes, in.position(), out, at, middle);
        System.arraycopy(out, starts[model + 1] - tail, out, at + middle, tail);
        in.skip(middle);
      }
      return count;
    }

    byte[] text() {
      return text.array();
    }

    /** Where a value starts in the text, and the one before ends. */
    int start(int value) {
      return starts[value];
    }
  }
}
