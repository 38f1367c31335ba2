package org.evenmatch.score;

import java.util.Arrays;
import org.evenmatch.score.lanes.Lines;

/** Counts pairs by their sums. */
final class SumCounts {
  /** Each sum has so many counters, so that equal neighbours need not wait for one another. */
  private static final int WAYS = 8;

  private final int[] counts;

  SumCounts(int sums) {
    counts = new int[WAYS * Integer.highestOneBit(2 * sums - 1)];
  }

  /** Counts the row that was added up last, which must have pairs. */
  void add(RowSums row, int pairs) {
    int from = Long.SIZE * row.firstWord;
    int to = Long.SIZE * row.endWord;
    if (3 * pairs > to - from) {
      addAll(row.sums, from, to);
      counts[WAYS * row.base] -= to - from - pairs;
      return;
    }
    for (int word = row.firstWord; word < row.endWord; word++) {
      for (long rest = row.paired[word]; rest != 0; rest &= rest - 1) {
        int column = RowBits.column(word, rest);
        counts[WAYS * row.sums[Lines.placeOfSum(column)] + (column & (WAYS - 1))]++;
      }
    }
  }

  private void addAll(short[] sums, int from, int to) {
    int[] table = counts;
    // The mask changes no index, but spares the checks of their bounds.
    int mask = table.length - 1;
    for (int at = from; at < to; at += WAYS) {
      table[WAYS * sums[at] & mask]++;
      table[(WAYS * sums[at + 1] + 1) & mask]++;
      table[(WAYS * sums[at + 2] + 2) & mask]++;
      table[(WAYS * sums[at + 3] + 3) & mask]++;
      table[(WAYS * sums[at + 4] + 4) & mask]++;
      table[(WAYS * sums[at + 5] + 5) & mask]++;
      table[(WAYS * sums[at + 6] + 6) & mask]++;
      table[(WAYS * sums[at + 7] + 7) & mask]++;
    }
  }

  /** The pairs of each sum. It forgets them. */
  int[] drain() {
    int[] totals = new int[counts.length / WAYS];
    for (int sum = 0; sum < totals.length; sum++) {
      int at = WAYS * sum;
      totals[sum] = counts[at] + counts[at + 1] + counts[at + 2] + counts[at + 3];
      totals[sum] += counts[at + 4] + counts[at + 5] + counts[at + 6] + counts[at + 7];
    }
    Arrays.fill(counts, 0);
    return totals;
  }
}
