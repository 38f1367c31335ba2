package org.evenmatch.score;

import java.util.Arrays;
import org.evenmatch.record.Column;
import org.evenmatch.score.measure.Comparer;

/** Scores listed pairs, a comparison at a time, for one thread. */
final class PairScorer {
  private final PairMemo memo = new PairMemo();
  private int[] digits = new int[0];

  /** Each comparison has a comparer for its own field, and then one for each other field. */
  void score(
      Comparer[][] comparisons,
      Column[] fields,
      int[] left,
      int[] right,
      int count,
      long[] outcomes) {
    Arrays.fill(outcomes, 0, count, 0);
    if (digits.length < count) {
      digits = new int[count + count / 4];
    }
    memo.take(left, right, count);
    for (int c = 0; c < comparisons.length && count > 0; c++) {
      Comparer own = comparisons[c][0];
      Column column = fields[own.field()];
      if (column.values() == 0) {
        Arrays.fill(digits, 0, count, own.missing());
      } else {
        memo.findDigits(own, column, left, right, digits);
        for (int other = 1; other < comparisons[c].length; other++) {
          lower(comparisons[c][other], fields, left, right, count);
        }
      }
      for (int pair = 0; pair < count; pair++) {
        outcomes[pair] += own.unit() * digits[pair];
      }
    }
  }

  /** Tests another field only for the pairs whose level it could change. */
  private void lower(Comparer other, Column[] fields, int[] left, int[] right, int count) {
    Column column = fields[other.field()];
    for (int pair = 0; pair < count; pair++) {
      if (digits[pair] > other.firstLevel() && digits[pair] != other.missing()) {
        digits[pair] = Math.min(digits[pair], other.digit(column, left[pair], right[pair]));
      }
    }
  }
}
