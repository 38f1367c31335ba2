package org.evenmatch.score.listed;

import it.unimi.dsi.fastutil.longs.LongArrays;

/** A few numbers about each list, which are worked out when a pair first needs them. */
abstract class Summaries {
  final Lists lists;

  /** For each list, the epoch in which it was summarized, and then its numbers. */
  long[] table = LongArrays.EMPTY_ARRAY;

  private final int stride;
  private long epoch;

  /** A list has {@code width} numbers. */
  Summaries(Lists lists, int width) {
    this.lists = lists;
    stride = 1 + width;
  }

  /** Makes room for all lists that have a number by now, and returns the table. */
  final long[] reserve() {
    if (epoch != lists.epoch()) {
      epoch = lists.epoch();
      clear();
    }
    table = LongArrays.grow(table, stride * lists.size());
    return table;
  }

  /** Where a list's numbers start in the table. */
  final int of(int list) {
    int at = stride * list;
    if (table[at] != epoch) {
      summarize(list, at + 1);
      table[at] = epoch;
    }
    return at + 1;
  }

  /** Writes a list's numbers to the table. */
  abstract void summarize(int list, int at);

  /** Forgets what it keeps beside the table. */
  void clear() {}
}
