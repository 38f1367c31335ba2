package org.evenmatch.score;

import java.util.List;
import org.evenmatch.base.Waits;

/**
 * Combines the comparisons' levels between two strips into pages. It works for each reference row
 * and each exception, and not for each place.
 */
final class PageMaker {
  private final PageWriter writer;
  private final int rows;
  private final int columns;
  private final SkippedPairs skips;
  private final long mostBytes;
  private final PageLayout layout;
  private final ReferenceRow reference;
  private final OutcomeRuns stored;

  /** The first row of the next page. */
  private int row;

  /** It takes {@code mostBytes} for a page, and as much for the reference row. */
  PageMaker(
      List<Deviations> comparisons,
      int rows,
      int columns,
      SkippedPairs skips,
      PageWriter writer,
      long mostBytes) {
    this.mostBytes = mostBytes;
    this.writer = writer;
    this.rows = rows;
    this.columns = columns;
    this.skips = skips;
    layout = PageLayout.choose(comparisons, rows, columns, skips.isDiagonal());
    reference = new ReferenceRow(comparisons, layout, columns, mostBytes);
    stored = new OutcomeRuns(columns);
  }

  /** The first row that no page has yet. */
  int row() {
    return row;
  }

  /** The next page. It has all rows that are left, unless it fills its memory before. */
  CodePage nextPage() {
    ExceptionWriter exceptions =
        new ExceptionWriter(layout.inExceptions().reversed(), columns, writer.counts());
    int bandEnd = row;
    do {
      Waits.checkInterrupt();
      if (row == bandEnd) {
        int nextBand = layout.rowBands().nextSetBit(row + 1);
        bandEnd = nextBand < 0 ? rows : nextBand;
        reference.moveTo(row);
      }
      writeAlike(skips.moveTo(row, bandEnd), exceptions);
    } while (row < rows && hasRoom(exceptions));
    return writer.finish(exceptions.isEmpty() ? null : exceptions);
  }

  /** Writes rows that have one reference and skip the same places. */
  private void writeAlike(int end, ExceptionWriter exceptions) {
    OutcomeRuns runs =
        skips.mayHaveAny() ? skips.overlay(reference.runs(), stored) : reference.runs();
    int first = row;
    if (layout.inExceptions().isEmpty()) {
      row = end;
    } else {
      exceptions.setReference(runs);
      do {
        exceptions.addRow(row, skips);
      } while (++row < end && hasRoom(exceptions));
    }
    writer.addRows(runs, row - first);
  }

  private boolean hasRoom(ExceptionWriter exceptions) {
    return writer.heapBytes() + exceptions.heapBytes() < mostBytes;
  }
}
