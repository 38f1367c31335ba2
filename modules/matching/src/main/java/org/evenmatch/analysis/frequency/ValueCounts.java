package org.evenmatch.analysis.frequency;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.evenmatch.analysis.KeyTable;

/** Adds up counts by the hash of a value, which differs from field to field. */
final class ValueCounts {
  /** The most that a value takes, also while the table grows. */
  static final long HEAP_PER_VALUE = 128;

  /** More would not stay in a processor's cache. */
  private static final int MOST_ROOM = 1 << 17;

  interface Visitor {
    void accept(int field, long high, long low, long count);
  }

  private final KeyTable values = new KeyTable();
  private final IntArrayList fields = new IntArrayList();
  private final LongArrayList counts = new LongArrayList();

  ValueCounts() {
    values.reset(0);
  }

  /** How many values a task with so much memory should hold at once. */
  static int room(long memory) {
    return Math.clamp(memory / 2 / HEAP_PER_VALUE, 1, MOST_ROOM);
  }

  void add(int field, long high, long low, long count) {
    int number = values.add(high, low);
    if (number == counts.size()) {
      fields.add(field);
      counts.add(count);
    } else {
      counts.set(number, counts.getLong(number) + count);
    }
  }

  int size() {
    return counts.size();
  }

  /** Visits every value, and forgets them all. */
  void drain(Visitor visitor) {
    for (int n = 0; n < counts.size(); n++) {
      visitor.accept(fields.getInt(n), values.high(n), values.low(n), counts.getLong(n));
    }
    values.reset(counts.size());
    fields.clear();
    counts.clear();
  }
}
