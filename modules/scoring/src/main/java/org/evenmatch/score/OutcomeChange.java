package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** What one level of one comparison adds to a page's outcomes, which are given by their indexes. */
final class OutcomeChange {
  private final long change;
  private final OutcomeCounts counts;

  /** For each outcome, the index of the changed one plus one, or 0 until that is needed. */
  private int[] targets = IntArrays.EMPTY_ARRAY;

  /** For each outcome, the places that have left it. */
  private int[] moved = IntArrays.EMPTY_ARRAY;

  OutcomeChange(long change, OutcomeCounts counts) {
    this.change = change;
    this.counts = counts;
  }

  long change() {
    return change;
  }

  /** Changes some columns of a row, and notes them for {@link #updateCounts}. */
  void apply(short[] columns, int from, int to, int[] row) {
    reserve();
    int[] known = targets;
    int[] places = moved;
    for (int i = from; i < to; i++) {
      int index = row[columns[i]];
      places[index]++;
      row[columns[i]] = (known[index] > 0 ? known[index] : find(index)) - 1;
    }
  }

  /** Only notes them. */
  void count(short[] columns, int from, int to, int[] row) {
    reserve();
    int[] places = moved;
    for (int i = from; i < to; i++) {
      places[row[columns[i]]]++;
    }
  }

  /** Only changes them. */
  void change(short[] columns, int from, int to, int[] row) {
    reserve();
    int[] known = targets;
    for (int i = from; i < to; i++) {
      int index = row[columns[i]];
      row[columns[i]] = (known[index] > 0 ? known[index] : find(index)) - 1;
    }
  }

  /** Moves the noted places between the page's counts. Call it once, at the page's end. */
  void updateCounts() {
    for (int index = 0; index < moved.length; index++) {
      if (moved[index] > 0) {
        counts.add(index, -moved[index]);
        counts.add(find(index) - 1, moved[index]);
      }
    }
  }

  private void reserve() {
    if (moved.length < counts.size()) {
      moved = Arrays.copyOf(moved, 2 * counts.size());
      targets = Arrays.copyOf(targets, moved.length);
    }
  }

  /** A place without a pair stays so. */
  private int find(int index) {
    long outcome = counts.outcome(index);
    targets[index] = 1 + (outcome == Scorer.SKIPPED ? index : counts.indexOf(outcome + change));
    return targets[index];
  }
}
