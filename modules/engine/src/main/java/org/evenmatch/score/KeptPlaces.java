package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.shorts.ShortArrayList;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/**
 * The places with high scores in a page that is fresh from the scorer, so that a scan for only
 * those decodes nothing. They are never stored.
 */
public final class KeptPlaces {
  /** The bytes of a place. */
  private static final int BYTES = Integer.BYTES + Short.BYTES;

  /** Kept places take at most so many times the bytes of their page. */
  private static final int MOST_GROWTH = 2;

  /** All places of the outcomes from this index on are kept. */
  private final int firstIndex;

  private final int[] places;
  private final short[] indexes;

  private KeptPlaces(int firstIndex, int[] places, short[] indexes) {
    this.firstIndex = firstIndex;
    this.places = places;
    this.indexes = indexes;
  }

  /** Scans the kept places, unless others are wanted too. Tells whether it did. */
  boolean scan(boolean[] wanted, CodePage.RunVisitor visitor) {
    for (int index = 0; index < firstIndex; index++) {
      if (wanted[index]) {
        return false;
      }
    }
    for (int i = 0; i < places.length; i++) {
      if (wanted[indexes[i]]) {
        visitor.accept(places[i], places[i] + 1, indexes[i]);
      }
    }
    return true;
  }

  /** Collects one page's places with at least some sum, and gives up when they are too many. */
  static final class Builder {
    private final int leastSum;
    private final long mostPlaces;
    private final IntArrayList places = new IntArrayList();
    private final ShortArrayList sums = new ShortArrayList();
    private final long[] found;

    Builder(int leastSum, int columns, long mostBytes) {
      this.leastSum = leastSum;
      mostPlaces = mostBytes / BYTES;
      found = new long[Lines.words(columns)];
    }

    /** Takes the row that was added up last, which must have pairs. */
    void add(RowSums row, int firstPlace) {
      if (leastSum > row.ceiling || places.size() > mostPlaces) {
        return;
      }
      row.select(leastSum, Short.MAX_VALUE, found);
      for (int word = row.firstWord; word < row.endWord; word++) {
        for (long rest = found[word]; rest != 0; rest &= rest - 1) {
          int column = RowBits.column(word, rest);
          places.add(firstPlace + column);
          sums.add(row.sums[Lines.placeOfSum(column)]);
        }
      }
    }

    /** The page lists {@link Scorer#SKIPPED}, and then each sum that has pairs. */
    @Nullable KeptPlaces build(int[] pairsOfSum, int pageBytes) {
      if (places.size() > Math.min(mostPlaces, (long) MOST_GROWTH * pageBytes / BYTES)) {
        return null;
      }
      short[] indexOfSum = new short[pairsOfSum.length];
      int firstIndex = 1;
      for (int sum = 0, next = 1; sum < pairsOfSum.length; sum++) {
        if (pairsOfSum[sum] > 0) {
          indexOfSum[sum] = (short) next++;
          firstIndex = sum < leastSum ? next : firstIndex;
        }
      }
      short[] indexes = sums.toShortArray();
      for (int i = 0; i < indexes.length; i++) {
        indexes[i] = indexOfSum[indexes[i]];
      }
      return new KeptPlaces(firstIndex, places.toIntArray(), indexes);
    }
  }
}
