package org.evenmatch.dataset.segment;

import org.evenmatch.base.ByteReader;
import org.evenmatch.record.Column;

/** Takes a few rows out of a column as {@link Column#writeTo} wrote it, and decodes no others. */
final class RowPicker {
  private static final long TOP_BITS = 0x8080808080808080L;
  private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;

  /** With more than one in so many rows, it is as quick to decode all. */
  private static final int FEW_IN = 4;

  private RowPicker() {}

  /** Whether some of so many rows are few and rising. */
  static boolean suits(int[] some, int rows) {
    return some.length <= rows / FEW_IN && rises(some);
  }

  static boolean rises(int[] some) {
    for (int i = 1; i < some.length; i++) {
      if (some[i] <= some[i - 1]) {
        return false;
      }
    }
    return true;
  }

  /** The rows must rise. */
  static Column read(ByteReader in, int[] some) {
    int rows = in.readVarInt();
    int[] firsts = new int[some.length];
    int[] rowStarts = new int[some.length + 1];
    int row = 0;
    int values = 0;
    for (int i = 0; i < some.length; row = some[i++] + 1) {
      firsts[i] = values + sum(in, some[i] - row);
      int count = in.readVarInt();
      rowStarts[i + 1] = rowStarts[i] + count;
      values = firsts[i] + count;
    }
    values += sum(in, rows - row);

    // Each row's first value gives way to its first byte.
    int[] valueStarts = new int[rowStarts[some.length] + 1];
    int value = 0;
    for (int i = 0, offset = 0; i < some.length; i++) {
      offset += sum(in, firsts[i] - value);
      value = firsts[i];
      firsts[i] = offset;
      for (int own = rowStarts[i]; own < rowStarts[i + 1]; own++, value++) {
        int length = in.readVarInt();
        valueStarts[own + 1] = valueStarts[own] + length;
        offset += length;
      }
    }
    sum(in, values - value);
    in.readVarInt();

    byte[] bytes = new byte[valueStarts[valueStarts.length - 1]];
    for (int i = 0; i < some.length; i++) {
      int start = valueStarts[rowStarts[i]];
      int length = valueStarts[rowStarts[i + 1]] - start;
      System.arraycopy(in.array(), in.position() + firsts[i], bytes, start, length);
    }
    return new Column(some.length, rowStarts, valueStarts, bytes);
  }

  /** Adds up the next numbers. Nearly all take one byte, and those go eight at a time. */
  private static int sum(ByteReader in, int count) {
    int sum = 0;
    for (int left = count; left > 0; ) {
      int taken = Math.min(left, Long.BYTES);
      long word = ByteReader.wordAt(in.array(), in.position(), in.position() + taken);
      if ((word & TOP_BITS) == 0) {
        long pairs = (word & EVEN_BYTES) + (word >>> Byte.SIZE & EVEN_BYTES);
        sum += (int) ((pairs * 0x0001000100010001L) >>> 48);
        in.skip(taken);
        left -= taken;
      } else {
        sum += in.readVarInt();
        left--;
      }
    }
    return sum;
  }
}
