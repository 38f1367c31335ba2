package org.evenmatch.dataset.write;

import java.util.concurrent.ThreadLocalRandom;
import org.evenmatch.base.CheckedTable;
import org.evenmatch.dataset.index.RunSpool;

/**
 * Finds rows by their 128-bit digests, in 24 bytes a row outside the heap. The digests lie in the
 * order of their rows, so a dump that keeps its order reads them in sequence.
 *
 * <p>Any thread may {@link #find}, once all digests are added.
 */
final class DigestTable {
  static final int ABSENT = -1;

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
    for (int i = 0; i < halves.length; i++) {
      digests.setLong(2L * firstRow + i, halves[i]);
    }
    for (int i = 0; i < halves.length; i += 2) {
      if ((halves[i] | halves[i + 1]) != 0) {
        int entry = ((int) halves[i] & ~rowMask) | (firstRow + i / 2 + 1);
        long slot = slotOf(halves[i], halves[i + 1], true);
        // Of equal rows the later one is probably the live one.
        if ((entryAt(slot) & rowMask) < (entry & rowMask)) {
          slots.setInt(slot, entry);
        }
      }
    }
  }

  /** A row with this digest, or {@link #ABSENT}. It tries {@code guess} first. */
  int find(long high, long low, int guess) {
    return find(high, low, true, guess);
  }

  /** The same by the first half alone. */
  int find(long high, int guess) {
    return find(high, 0, false, guess);
  }

  long lowOf(int row) {
    return digests.getLong(2L * row + 1);
  }

  private int find(long high, long low, boolean whole, int guess) {
    return guess < rows && has(guess, high, low, whole)
        ? guess
        : (entryAt(slotOf(high, low, whole)) & rowMask) - 1;
  }

  /** The slot that has the digest, or else the empty one that would take it. */
  private long slotOf(long high, long low, boolean whole) {

    long slot = Math.unsignedMultiplyHigh(high * scatter, slotCount);
    for (int entry; (entry = entryAt(slot)) != 0; slot = slot + 1 == slotCount ? 0 : slot + 1) {
      if (((entry ^ (int) high) & ~rowMask) == 0 && has((entry & rowMask) - 1, high, low, whole)) {
        break;
      }
    }
    return slot;
  }

  private int entryAt(long slot) {
    return slots.getInt(slot);
  }

  private boolean has(int row, long high, long low, boolean whole) {
    return digests.getLong(2L * row) == high && (!whole || lowOf(row) == low);
  }
}
