package org.evenmatch.score;

import java.util.List;
import org.evenmatch.base.Waits;

/**
 * Combines the comparisons' levels between two strips into pages. It works for each reference row
 * and each exception, and not for each place.
 */
final class PageMaker {
  private final PageWriter writer;
  private final int columns;
  private final Skips skips;
  private final long mostBytes;
  private final PageLayout layout;
  private final ReferenceRow reference;
  private final Runs stored;

  /** What the exceptions of a row add to the reference's outcomes, and a bit for each. */
  private final long[] changes;

  private final long[] changed;
  private final int[] listed;

  /** It takes {@code mostBytes} for a page, and as much for the reference row. */
  PageMaker(
      List<Deviations> comparisons,
      int rows,
      int columns,
      Skips skips,
      PageWriter writer,
      long mostBytes) {
    this.mostBytes = mostBytes;
    this.writer = writer;
    this.columns = columns;
    this.skips = skips;
    layout = PageLayout.choose(comparisons, rows, columns, skips.isDiagonal());
    reference = new ReferenceRow(comparisons, layout, columns, mostBytes);
    stored = new Runs(columns);
    changes = new long[columns];
    changed = new long[Math.ceilDiv(columns, Long.SIZE)];
    listed = new int[columns + SetBits.PADDING];
  }

  /**
   * Gives the writer a page's rows from {@code first} on, and returns their end. That is {@code
   * end}, unless the page fills its memory before.
   */
  int write(int first, int end) {
    int row = first;
    for (int bandEnd = first; row < end && (row == first || writer.heapBytes() < mostBytes); ) {
      Waits.checkInterrupt();
      if (row == bandEnd) {
        int nextBand = layout.rowBands().nextSetBit(row + 1);
        bandEnd = nextBand < 0 ? end : Math.min(end, nextBand);
        reference.moveTo(row);
      }
      int alike = skips.moveTo(row, bandEnd);
      int from = row;
      if (layout.inExceptions().isEmpty()) {
        row = alike;
      } else {
        do {
          writeExceptions(row, (row - first) * columns);
        } while (++row < alike && writer.heapBytes() < mostBytes);
      }
      writer.addRows(
          skips.mayHaveAny() ? skips.overlay(reference.runs(), stored) : reference.runs(),
          row - from);
    }
    return row;
  }

  private void writeExceptions(int row, int firstPlace) {
    for (Deviations comparison : layout.inExceptions()) {
      comparison.apply(row, comparison.columns().rows(), changes, changed);
    }
    if (skips.mayHaveAny()) {
      forget(skips.bits());
    }
    int count = SetBits.drain(changed, listed);
    writer.exceptions().addRow(firstPlace, listed, count, reference, changes);
  }

  private void forget(long[] skipped) {
    for (int word = 0; word < changed.length; word++) {
      for (long bits = changed[word] & skipped[word]; bits != 0; bits &= bits - 1) {
        changes[Long.SIZE * word + Long.numberOfTrailingZeros(bits)] = 0;
      }
      changed[word] &= ~skipped[word];
    }
  }
}
