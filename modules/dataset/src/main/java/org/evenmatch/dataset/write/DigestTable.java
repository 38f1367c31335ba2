package org.evenmatch.dataset.write;

import java.util.concurrent.ThreadLocalRandom;
import org.evenmatch.base.CheckedTable;
import org.evenmatch.dataset.index.RunSpool;

/**
 * Finds rows by their 128-bit digests, in 24 bytes a row outside the heap. The digests lie in the
 * order of their rows, so a dump that keeps its order reads them in sequence.
 *
 * <p>Any thread may take a {@link #finder}, once all digests are added.
 */
final class DigestTable {
  static final int ABSENT = -1;

  /** So many rows' slots are fetched together. */
  private static final int AT_ONCE = 64;

  private final CheckedTable digests;

  /** Open addressing. A slot is 0, or its row plus one beneath some bits of that row's digest. */
  private final CheckedTable slots;

  private final int rows;
  private final int rowMask;
  private final long slotCount;

  /** Keeps records that were crafted for it from crowding into one run of slots. */
  private final long scatter = ThreadLocalRandom.current().nextLong() | 1;

  DigestTable(int rows, RunSpool spool) {
    this.rows = rows;
    rowMask = -1 >>> Integer.numberOfLeadingZeros(rows);
    slotCount = 2L * rows + 1;
    digests = spool.allocate(2L * Long.BYTES * rows);
    slots = spool.allocate(Integer.BYTES * slotCount);
  }

  /** Adds consecutive rows, each as two halves. Both are 0 for a row that is not to be found. */
  synchronized void add(int firstRow, long[] halves) {
    digests.setLongs(2L * firstRow, halves);
    Finder finder = finder();
    long[] offsets = new long[AT_ONCE];
    for (int first = 0; first < halves.length / 2; first += AT_ONCE) {
      int count = Math.min(AT_ONCE, halves.length / 2 - first);
      for (int i = 0; i < count; i++) {
        offsets[i] = Integer.BYTES * home(halves[2 * (first + i)]);
      }
      slots.prefetch(offsets, count);
      for (int at = first; at < first + count; at++) {
        finder.insert(firstRow + at, halves[2 * at], halves[2 * at + 1]);
      }
    }
  }

  Finder finder() {
    return new Finder();
  }

  private long home(long high) {
    return Math.unsignedMultiplyHigh(high * scatter, slotCount);
  }

  /** Finds rows for one thread. It first tries the row after the last one that it has found. */
  final class Finder {
    private final CheckedTable.Reader stored = digests.reader();
    private final CheckedTable.Reader entries = slots.reader();
    private int guess;

    /** A row with this digest, or {@link #ABSENT}. */
    int find(long high, long low) {
      return find(high, low, true);
    }

    /** The same by the first half alone. */
    int find(long high) {
      return find(high, 0, false);
    }

    long lowOf(int row) {
      return stored.getLong(2L * row + 1);
    }

    private void insert(int row, long high, long low) {
      if ((high | low) != 0) {
        long slot = slotOf(high, low, true);
        // Of equal rows the later one is probably the live one.
        if ((entries.getInt(slot) & rowMask) <= row) {
          slots.setInt(slot, ((int) high & ~rowMask) | (row + 1));
          entries.forget();
        }
      }
    }

    private int find(long high, long low, boolean whole) {
      int row =
          guess < rows && has(guess, high, low, whole)
              ? guess
              : (entries.getInt(slotOf(high, low, whole)) & rowMask) - 1;
      guess = row == ABSENT ? guess : row + 1;
      return row;
    }

    /** The slot that has the digest, or else the empty one that would take it. */
    private long slotOf(long high, long low, boolean whole) {
      long slot = home(high);
      for (int entry;
          (entry = entries.getInt(slot)) != 0;
          slot = slot + 1 == slotCount ? 0 : slot + 1) {
        if (((entry ^ (int) high) & ~rowMask) == 0
            && has((entry & rowMask) - 1, high, low, whole)) {
          break;
        }
      }
      return slot;
    }

    private boolean has(int row, long high, long low, boolean whole) {
      return stored.getLong(2L * row) == high && (!whole || lowOf(row) == low);
    }
  }
}
