package org.evenmatch.score;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The places without a pair in one strip of a tile's rows, as a bit for each column. */
final class Skips {
  /** Empty if every place holds a pair. */
  private final long[][] bits;

  Skips(int firstRow, int rows, int columns, boolean self, Scorer.@Nullable Exclusions exclusions) {
    bits = new long[self || exclusions != null ? rows : 0][];
    for (int row = 0; row < bits.length; row++) {
      long[] skipped = new long[(columns + 63) >> 6];
      if (exclusions != null) {
        exclusions.mark(firstRow + row, skipped);
      }
      if (self) {
        int diagonal = firstRow + row;
        Arrays.fill(skipped, 0, diagonal >> 6, -1);
        skipped[diagonal >> 6] |= -1L >>> ~diagonal;
      }
      bits[row] = skipped;
    }
  }

  boolean leavesPairs(int firstColumn, int columns) {
    int end = firstColumn + columns;
    for (long[] skipped : bits) {
      if (next(skipped, 0, firstColumn, end) < end) {
        return true;
      }
    }
    return bits.length == 0;
  }

  /** Marks the skipped places of a row, whose first column lies at {@code place}. */
  void apply(int row, int firstColumn, int columns, Planes planes, int place) {
    if (bits.length == 0) {
      return;
    }
    int end = firstColumn + columns;
    for (int from = next(bits[row], 1, firstColumn, end); from < end; ) {
      int to = next(bits[row], 0, from, end);
      planes.skip(place + from - firstColumn, place + to - firstColumn);
      from = next(bits[row], 1, to, end);
    }
  }

  /** The first column from {@code from} on that has this bit, or {@code end}. */
  private static int next(long[] words, int bit, int from, int end) {
    for (int at = from; at < end; at = (at | 63) + 1) {
      long found = (words[at >> 6] ^ (bit - 1L)) >>> at;
      if (found != 0) {
        return Math.min(end, at + Long.numberOfTrailingZeros(found));
      }
    }
    return end;
  }
}
