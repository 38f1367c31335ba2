package org.evenmatch.dataset;

import org.evenmatch.base.ByteReader;
import org.evenmatch.record.Column;

/** Reads a few rows of a column as {@link Column#writeTo} wrote it, and steps over the others. */
final class ColumnRows {
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;

  private ColumnRows() {}

  /** The rows must rise. */
  static Column read(ByteReader in, int[] rows) {
    int[] firstValues = new int[rows.length];
    int[] rowStarts = new int[rows.length + 1];
    int allValues = pick(in, in.readVarInt(), rows, firstValues, rowStarts);
    int[] values = new int[rowStarts[rows.length]];
    for (int row = 0; row < rows.length; row++) {
      for (int value = rowStarts[row]; value < rowStarts[row + 1]; value++) {
        values[value] = firstValues[row] + value - rowStarts[row];
      }
    }
    int[] firstBytes = new int[values.length];
    int[] valueStarts = new int[values.length + 1];
    pick(in, allValues, values, firstBytes, valueStarts);
    in.readVar();
    byte[] bytes = new byte[valueStarts[values.length]];
    for (int value = 0; value < values.length; value++) {
      int start = valueStarts[value];
      System.arraycopy(
          in.array(),
          in.position() + firstBytes[value],
          bytes,
          start,
          valueStarts[value + 1] - start);
    }
    return new Column(rows.length, rowStarts, valueStarts, bytes);
  }

  /**
   * Reads so many lengths, and returns their sum. For each wanted one it notes the sum of all
   * before it, and the sum of the wanted ones up to it.
   */
  private static int pick(ByteReader in, int count, int[] wanted, int[] before, int[] starts) {
    int sum = 0;
    int next = 0;
    for (int at = 0; at < wanted.length; at++) {
      before[at] = sum + sum(in, wanted[at] - next);
      int length = in.readVarInt();
      starts[at + 1] = starts[at] + length;
      sum = before[at] + length;
      next = wanted[at] + 1;
    }
    return sum + sum(in, count - next);
  }

  /** Adds up the next lengths, eight at a time where each takes one byte. */
  private static int sum(ByteReader in, int count) {
    int sum = 0;
    for (int left = count; left > 0; ) {
      long eight = left < Long.BYTES ? HIGH_BITS : ByteReader.longAt(in.array(), in.position());
      if ((eight & HIGH_BITS) == 0) {
        long pairs = (eight & EVEN_BYTES) + ((eight >>> Byte.SIZE) & EVEN_BYTES);
        sum += (int) ((pairs * 0x0001000100010001L) >>> 48);
        in.skip(Long.BYTES);
        left -= Long.BYTES;
      } else {
        sum += in.readVarInt();
        left--;
      }
    }
    return sum;
  }
}
