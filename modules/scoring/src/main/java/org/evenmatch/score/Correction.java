package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.util.Arrays;

/**
 * One comparison's exceptions to a page's reference rows, as <i>lists</i> of the columns that have
 * each level. Rows with the same exceptions share a list. Lists count from 1, and list 0 is empty.
 */
final class Correction {
  private final OutcomeChange[] changes;
  private short[] columns = ShortArrays.EMPTY_ARRAY;

  /** Where each level of each list begins in {@link #columns}, and then the end. */
  private final IntArrayList starts = new IntArrayList();

  /** Takes what each level adds to an outcome. */
  Correction(long[] changes, OutcomeCounts counts) {
    this.changes = new OutcomeChange[changes.length];
    Arrays.setAll(this.changes, level -> new OutcomeChange(changes[level], counts));
    starts.size(changes.length + 1);
  }

  /** Adds a list, whose levels end at {@code ends}, and returns its number. */
  int add(short[] list, int[] ends) {
    int size = size();
    int count = ends[ends.length - 1];
    if (count == 0) {
      return 0;
    }
    columns = ShortArrays.grow(columns, size + count);
    System.arraycopy(list, 0, columns, size, count);
    for (int end : ends) {
      starts.add(size + end);
    }
    return lists();
  }

  int levels() {
    return changes.length;
  }

  long change(int level) {
    return changes[level].change();
  }

  /** The number of the last list. */
  int lists() {
    return (starts.size() - 1) / changes.length - 1;
  }

  /** The exceptions in all lists. */
  int size() {
    return starts.topInt();
  }

  short[] columns() {
    return columns;
  }

  /** Where a list's level begins in {@link #columns}. The level after the last gives its end. */
  int start(int list, int level) {
    return starts.getInt(list * changes.length + level);
  }

  /**
   * Counts a list's exceptions in a row of outcomes' indexes.
   *
   * @param writing whether to change the row too
   */
  private void apply(int list, int[] row, boolean writing) {
    for (int level = 0, from = start(list, 0), to; level < changes.length; level++, from = to) {
      to = start(list, level + 1);
      if (from < to && writing) {
        changes[level].apply(columns, from, to, row);
      } else if (from < to) {
        changes[level].count(columns, from, to, row);
      }
    }
  }

  /** Changes a row by a list, and counts nothing. */
  void change(int list, int[] row) {
    for (int level = 0, from = start(list, 0), to; level < changes.length; level++, from = to) {
      to = start(list, level + 1);
      if (from < to) {
        changes[level].change(columns, from, to, row);
      }
    }
  }

  /**
   * Counts the exceptions of a row that has these lists. The row equals its reference afterwards.
   */
  static void count(Correction[] corrections, int[] lists, int[] row, int[] reference) {
    int last = corrections.length - 1;
    for (int c = 0; c <= last; c++) {
      if (lists[c] > 0) {
        corrections[c].apply(lists[c], row, c < last);
      }
    }
    for (int c = 0; c < last; c++) {
      corrections[c].restore(lists[c], row, reference);
    }
  }

  /** Gives a list's columns their reference's outcomes again. */
  private void restore(int list, int[] row, int[] reference) {
    for (int i = start(list, 0), end = start(list + 1, 0); i < end; i++) {
      row[columns[i]] = reference[columns[i]];
    }
  }

  void updateCounts() {
    for (OutcomeChange change : changes) {
      change.updateCounts();
    }
  }

  /** About what it takes up to the page's end, if the page has so many outcomes. */
  long heapBytes(int outcomes) {
    return 12L * size() + 8L * starts.size() + 16L * changes.length * outcomes;
  }
}
