package org.evenmatch.score;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Says for each comparison of two strips whether its {@link Deviations} go into reference rows or
 * become exceptions. A <i>band</i> is neighbouring rows, or columns, that lack the same fields and
 * agree in the comparisons of the first kind. A reference row has one outcome for two bands.
 *
 * @param rowBands the rows that begin a band
 */
record PageLayout(
    List<Deviations> inReferences,
    List<Deviations> inExceptions,
    BitSet rowBands,
    BitSet columnBands) {
  // Nanoseconds, which include 30 for storing a byte.
  private static final double BAND_PAIR_COST = 0.2;
  private static final double REFERENCE_DEVIATION_COST = 50;
  private static final double EXCEPTION_COST = 4;

  /** An exception costs this much more in the first row that has its value. */
  private static final double LISTING_COST = 40;

  /**
   * A correction has codes and tables by outcome, which pay only if many places share few outcomes.
   */
  private static final int LEAST_PLACES = 1 << 14;

  private static final double MOST_ENTROPY = 11;

  /** Takes comparisons into the references while that pays, those that deviate most first. */
  static PageLayout choose(List<Deviations> comparisons, int rows, int columns, boolean diagonal) {
    List<Deviations> byShare = new ArrayList<>(comparisons);
    byShare.sort(Comparator.comparingDouble(Deviations::share).reversed());
    BitSet rowBands = new BitSet();
    BitSet columnBands = new BitSet();
    // On the diagonal each row skips other places, so it needs a reference of its own.
    rowBands.set(0, diagonal ? rows : 1);
    columnBands.set(0);
    for (Deviations comparison : comparisons) {
      rowBands.or(comparison.rows().presenceChanges());
      columnBands.or(comparison.columns().presenceChanges());
    }
    List<Deviations> inReferences = new ArrayList<>();
    List<Deviations> inExceptions = new ArrayList<>();
    boolean withExceptions =
        rows * columns >= LEAST_PLACES
            && comparisons.stream().mapToDouble(Deviations::entropy).sum() <= MOST_ENTROPY;
    double pairCost = BAND_PAIR_COST;
    for (Deviations next : byShare) {
      BitSet moreRows = union(rowBands, next.rows().changes());
      BitSet moreColumns = union(columnBands, next.columns().changes());
      double morePairCost = pairCost + REFERENCE_DEVIATION_COST * next.share();
      double asExceptions =
          pairCost * rowBands.cardinality() * columnBands.cardinality()
              + next.share()
                  * columns
                  * (EXCEPTION_COST * rows + LISTING_COST * next.rows().count());
      if (!withExceptions
          || morePairCost * moreRows.cardinality() * moreColumns.cardinality() <= asExceptions) {
        inReferences.add(next);
        rowBands = moreRows;
        columnBands = moreColumns;
        pairCost = morePairCost;
      } else {
        inExceptions.add(next);
      }
    }
    return new PageLayout(inReferences, inExceptions, rowBands, columnBands);
  }

  private static BitSet union(BitSet one, BitSet other) {
    BitSet union = (BitSet) one.clone();
    union.or(other);
    return union;
  }
}
