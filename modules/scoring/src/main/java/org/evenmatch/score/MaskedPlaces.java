package org.evenmatch.score;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.evenmatch.score.lanes.Lines;

/** The rows and columns of a rectangular page whose pairs no longer count. */
public final class MaskedPlaces {
  private final BitSet rows;
  private final long[] columns;
  private final long[] all;

  public MaskedPlaces(BitSet rows, BitSet columns, int width) {
    this.rows = rows;
    this.columns = columns.toLongArray();
    all = new long[RowBits.words(width)];
    Arrays.fill(all, -1);
  }

  /** A bit for each masked place of a row. Words without any may be missing at the end. */
  public long[] inRow(int row) {
    return rows.get(row) ? all : columns;
  }

  /** Takes the masked pairs of a factored page from the counts of its outcomes. */
  public void subtractFrom(int[] counts, CodePage factored) {
    if (rows.isEmpty() && columns.length == 0) {
      return;
    }
    FactoredPage page = new FactoredPage(factored);
    RowSums row = new RowSums(page.ladders, page, page.shape.columns());
    int[] indexes = page.indexOfSum();
    for (int number = 0; number < page.shape.rows(); number++) {
      if (inRow(number).length > 0 && page.addUp(number, row) > 0) {
        forEachSum(number, row, sum -> counts[indexes[sum]]--);
      }
    }
  }

  /** Visits the masked pairs of the row that was added up last, which must have pairs. */
  void forEachSum(int number, RowSums row, IntConsumer sums) {
    long[] masked = inRow(number);
    for (int word = row.firstWord; word < masked.length; word++) {
      for (long rest = masked[word] & row.paired[word]; rest != 0; rest &= rest - 1) {
        sums.accept(row.sums[Lines.placeOfSum(RowBits.column(word, rest))]);
      }
    }
  }
}
