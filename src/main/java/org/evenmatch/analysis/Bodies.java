package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.charset.StandardCharsets;
import org.evenmatch.base.ByteReader;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;

/**
 * A body is a record's id and compared fields, as one text in a {@link PrefixCode}.
 *
 * <pre>
 * text  := id (NEXT_FIELD field)* END        the fields that are left out are missing
 * field := nothing | value (NEXT_VALUE value)*
 * </pre>
 */
final class Bodies {
  static final Column[] NO_FIELDS = {};

  private static final int NEXT_VALUE = 0xFB;
  private static final int NEXT_FIELD = 0xFE;
  private static final long BYTES = 0x0101010101010101L;
  private static final long TOP_BITS = BYTES << 7;

  private Bodies() {}

  /** The texts of some rows, end to end. It reuses its memory. */
  static final class Texts {
    private byte[] bytes = {};
    private int[] starts = {};

    void take(Column ids, Column[] fields, int from, int to) {
      long room = Long.BYTES + (fields.length + 1L) * (to - from) + size(ids, from, to);
      for (Column field : fields) {
        room += size(field, from, to);
      }
      bytes = ByteArrays.grow(bytes, Math.toIntExact(room), 0);
      starts = IntArrays.grow(starts, to - from + 1, 0);
      for (int row = from; row < to; row++) {
        starts[row - from + 1] = write(ids, fields, row, bytes, starts[row - from]);
      }
    }

    /** The array has eight bytes after the last text. */
    byte[] bytes() {
      return bytes;
    }

    int start(int text) {
      return starts[text];
    }

    private static long size(Column column, int from, int to) {
      int first = column.rowStarts()[from];
      int end = column.rowStarts()[to];
      return (long) column.start(end) - column.start(first) + end - first;
    }
  }

  /** Writes a row's text, and returns its end. A missing value takes no branch. */
  private static int write(Column ids, Column[] fields, int row, byte[] target, int start) {
    System.arraycopy(ids.bytes(), ids.start(row), target, start, ids.length(row));
    int size = start + ids.length(row);
    int filled = size;
    for (Column field : fields) {
      int value = field.rowStarts()[row];
      int end = field.rowStarts()[row + 1];
      int[] starts = field.valueStarts();
      target[size++] = (byte) NEXT_FIELD;
      for (; end - value > 1; value++) {
        System.arraycopy(field.bytes(), starts[value], target, size, field.length(value));
        size += field.length(value);
        target[size++] = (byte) NEXT_VALUE;
      }
      int length = starts[end] - starts[value];
      System.arraycopy(field.bytes(), starts[value], target, size, length);
      size += length;
      filled += (size - filled) & (-length >> 31);
    }
    target[filled] = (byte) PrefixCode.END;
    return filled + 1;
  }

  /** Adds the record whose text starts at an offset, and returns where the next one starts. */
  static int read(byte[] text, int start, ColumnBuilder ids, ColumnBuilder[] fields) {
    int end = nextMark(text, start);
    ids.add(text, start, end - start);
    ids.endRow();
    for (ColumnBuilder field : fields) {
      for (boolean more = text[end] == (byte) NEXT_FIELD; more; ) {
        int from = end + 1;
        end = nextMark(text, from);
        if (end > from) {
          field.add(text, from, end - from);
        }
        more = text[end] == (byte) NEXT_VALUE;
      }
      field.endRow();
    }
    if (text[end] != (byte) PrefixCode.END) {
      throw new IllegalStateException("a record has more fields than the job compares");
    }
    return end + 1;
  }

  /** The id of the body from one offset to another. */
  static String id(PrefixCode code, byte[] bytes, int from, int to) {
    byte[] text = PrefixDecoder.decodeOne(code, bytes, from, to, 0);
    return new String(text, 0, nextMark(text, 0), StandardCharsets.UTF_8);
  }

  /** The length of a body's text. */
  static int textLength(PrefixCode code, byte[] bytes, int from, int to) {
    byte[] text = PrefixDecoder.decodeOne(code, bytes, from, to, 0);
    int end = nextMark(text, 0);
    while (text[end] != (byte) PrefixCode.END) {
      end = nextMark(text, end + 1);
    }
    return end + 1;
  }

  /** Finds the next byte that is no part of UTF-8, eight at a time. */
  private static int nextMark(byte[] text, int from) {
    for (int at = from; ; at += Long.BYTES) {
      long word = ByteReader.longAt(text, at);
      long marks = ((word & ~TOP_BITS) + (256 - PrefixCode.LEAST_MARK) * BYTES) & word & TOP_BITS;
      if (marks != 0) {
        return at + (Long.numberOfTrailingZeros(marks) >>> 3);
      }
    }
  }
}
