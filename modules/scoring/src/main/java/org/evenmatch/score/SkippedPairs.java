package org.evenmatch.score;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The places without a pair between two strips of a tile, for one row at a time. */
final class SkippedPairs {
  private final int firstRow;
  private final int firstColumn;
  private final int columns;
  private final boolean diagonal;
  private final Scorer.@Nullable Exclusions exclusions;

  /** A bit for each column of the whole tile. */
  private final long[] excluded;

  /** A bit for each column of the strip, for the current row and for a later one. */
  private final long[] bits;

  private final long[] laterBits;

  /**
   * Rows and columns count from the strips' first, which are multiples of 64.
   *
   * @param diagonal whether both strips are one, so that a row meets only later ones
   */
  SkippedPairs(
      int firstRow,
      int firstColumn,
      int columns,
      int tileColumns,
      boolean diagonal,
      Scorer.@Nullable Exclusions exclusions) {
    this.firstRow = firstRow;
    this.firstColumn = firstColumn;
    this.columns = columns;
    this.diagonal = diagonal;
    this.exclusions = exclusions;
    excluded = new long[exclusions == null ? 0 : Math.ceilDiv(tileColumns, Long.SIZE)];
    bits = new long[Math.ceilDiv(columns, Long.SIZE)];
    laterBits = new long[bits.length];
  }

  boolean isDiagonal() {
    return diagonal;
  }

  boolean hasExclusions() {
    return exclusions != null;
  }

  /** A bit for each place that a row skips, until the next call. */
  long[] of(int row) {
    return mark(row, bits);
  }

  boolean mayHaveAny() {
    return diagonal || exclusions != null;
  }

  boolean leavesPairs(int rows) {
    for (int row = 0; row < rows; row++) {
      moveTo(row, row + 1);
      if (next(0, 0) < columns) {
        return true;
      }
    }
    return false;
  }

  /** Makes a row current, and returns the first row up to {@code end} that skips other places. */
  int moveTo(int row, int end) {
    if (!mayHaveAny()) {
      return end;
    }
    mark(row, bits);
    int later = row + 1;
    while (later < end && Arrays.equals(bits, mark(later, laterBits))) {
      later++;
    }
    return later;
  }

  /** A bit for each place that the current row skips. */
  long[] bits() {
    return bits;
  }

  /** Copies a row's runs, with {@link Scorer#SKIPPED} in the current row's skipped places. */
  OutcomeRuns overlay(OutcomeRuns runs, OutcomeRuns target) {
    target.count = 0;
    int run = 0;
    for (int place = 0; place < columns; ) {
      int skipFrom = next(1, place);
      for (; place < skipFrom; place = target.ends[target.count - 1]) {
        while (runs.ends[run] <= place) {
          run++;
        }
        target.add(runs.outcomes[run], Math.min(runs.ends[run], skipFrom));
      }
      if (place < columns) {
        place = next(0, place);
        target.add(Scorer.SKIPPED, place);
      }
    }
    return target;
  }

  private long[] mark(int row, long[] target) {
    if (exclusions == null) {
      Arrays.fill(target, 0);
    } else {
      Arrays.fill(excluded, 0);
      exclusions.mark(firstRow + row, excluded);
      System.arraycopy(excluded, firstColumn >> 6, target, 0, target.length);
    }
    if (diagonal) {
      Arrays.fill(target, 0, row >> 6, -1);
      target[row >> 6] |= -1L >>> ~row;
    }
    return target;
  }

  /** The first column from {@code from} on that has this bit, or the end. */
  private int next(int bit, int from) {
    for (int at = from; at < columns; at = (at | 63) + 1) {
      long found = (bits[at >> 6] ^ (bit - 1L)) >>> at;
      if (found != 0) {
        return Math.min(columns, at + Long.numberOfTrailingZeros(found));
      }
    }
    return columns;
  }
}
