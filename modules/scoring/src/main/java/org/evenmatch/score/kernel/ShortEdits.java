package org.evenmatch.score.kernel;

import java.util.Arrays;

/**
 * The edit distance of two texts that mostly agree. Without their common prefix and suffix, most
 * are short and ASCII, and those are read as bytes. {@link TextPair} takes the other rests.
 */
public final class ShortEdits {
  private final TextPair others;
  private final boolean swaps;

  /** By byte; all zero between pairs. */
  private final long[] masks = new long[256];

  /** With {@code swaps}, swapping two neighbours is one edit. */
  public ShortEdits(TextPair others, boolean swaps) {
    this.swaps = swaps;
    this.others = others;
  }

  /**
   * The distance of two UTF-8 texts. If it is above {@code limit}, or at most {@code close}, the
   * result may be any such number.
   */
  public int distance(
      byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo, int close, int limit) {
    if (aTo - aFrom > bTo - bFrom) {
      return distance(b, bFrom, bTo, a, aFrom, aTo, close, limit);
    }
    int prefix = Arrays.mismatch(a, aFrom, aTo, b, bFrom, bTo);
    if (prefix < 0) {
      return 0;
    }
    int suffix = Utf8.commonSuffix(a, aTo, b, bTo, aTo - aFrom - prefix);
    int rows = aTo - aFrom - prefix - suffix;
    int columns = bTo - bFrom - prefix - suffix;
    // One edit changes four bytes at most, a swap eight, and the rests differ at both ends.
    if (limit <= 1 && columns > (swaps ? 8 : 4)) {
      return 2;
    }
    // Each code point that reaches into a rest has a byte there.
    if (columns <= close) {
      return columns;
    }
    if (swaps
        || rows > Long.SIZE
        || columns > 2 * Long.SIZE
        || !Utf8.areAscii(a, aFrom + prefix, aTo - suffix, b, bFrom + prefix, bTo - suffix)) {
      others.load(a, aFrom, aTo, b, bFrom, bTo);
      return others.editDistance(limit, swaps);
    }
    if (rows == 0 || columns == 1 || columns - rows > limit) {
      return columns;
    }
    return myers(a, aFrom + prefix, rows, b, bFrom + prefix, columns);
  }

  private int myers(byte[] a, int aFrom, int rows, byte[] b, int bFrom, int columns) {
    long[] table = masks;
    for (int row = 0; row < rows; row++) {
      table[a[aFrom + row] & 0xFF] |= 1L << row;
    }
    long up = -1;
    long down = 0;
    for (int column = 0; column < columns; column++) {
      long equal = table[b[bFrom + column] & 0xFF];
      long same = (((equal & up) + up) ^ up) | equal | down;
      long risen = (down | ~(same | up)) << 1 | 1;
      up = (same & up) << 1 | ~(same | risen);
      down = risen & same;
    }
    Arrays.fill(table, 0, 128, 0);
    return columns + Long.bitCount(up << -rows) - Long.bitCount(down << -rows);
  }
}
