package org.evenmatch.match;

import java.util.List;
import java.util.function.IntToLongFunction;
import org.evenmatch.analysis.Members;
import org.evenmatch.analysis.OwnedPairs;
import org.evenmatch.plan.Planner;

/**
 * Scores a strip of a tile as up to three rectangles: a column's end, whole columns, and a column's
 * start.
 */
record TileStrip(ChangeScorer.Group rows, ChangeScorer.Group columns) {
  private record Place(int row, int column) {}

  /** Returns the number of pairs. */
  long score(ChangeScorer scorer, Planner.Tile strip) {
    long end = strip.before() + strip.pairs();
    CoverageCheck.requireEqual(
        "pairs of all strips", end + strip.after(), owned(rows.members(), columns.members()));
    Place from = placeOf(strip.before());
    Place last = placeOf(end - 1);
    int height = rows.members().size();
    if (from.column == last.column) {
      return score(scorer, from.row, last.row + 1, from.column, from.column + 1);
    }
    return score(scorer, from.row, height, from.column, from.column + 1)
        + score(scorer, 0, height, from.column + 1, last.column)
        + score(scorer, 0, last.row + 1, last.column, last.column + 1);
  }

  private long score(ChangeScorer scorer, int top, int bottom, int left, int right) {
    return scorer.between(
        List.of(new ChangeScorer.Group(rows.kind(), rows.members().range(top, bottom))),
        new ChangeScorer.Group(columns.kind(), columns.members().range(left, right)));
  }

  /** Where the owned pair with this number lies. */
  private Place placeOf(long pair) {
    IntToLongFunction inColumns = count -> owned(rows.members(), columns.members().range(0, count));
    int column = mostWithin(columns.members().size(), inColumns, pair);
    Members one = columns.members().range(column, column + 1);
    IntToLongFunction inRows = count -> owned(rows.members().range(0, count), one);
    return new Place(
        mostWithin(rows.members().size(), inRows, pair - inColumns.applyAsLong(column)), column);
  }

  /** The greatest count below {@code size} whose pairs do not pass a limit. */
  private static int mostWithin(int size, IntToLongFunction pairs, long limit) {
    int count = 0;
    for (int step = Integer.highestOneBit(size); step > 0; step /= 2) {
      if (count + step < size && pairs.applyAsLong(count + step) <= limit) {
        count += step;
      }
    }
    return count;
  }

  private static long owned(Members one, Members other) {
    return OwnedPairs.between(one.earlierKeys(), other.earlierKeys());
  }
}
