package org.evenmatch.format.parquet;

import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.format.BadRecord;

/** A Parquet reader's reservations. A page is decoded whole, and its writer chose its size. */
record ParquetMemory(MemoryBudget budget) {
  /** A reader that runs alone may take so many times what readers share. */
  private static final int ALONE = 3;

  long sharedBytes() {
    return budget.quota(MemoryUse.PARQUET).limit();
  }

  /** How many threads one reader may use, if each holds so many bytes. */
  int threads(long bytes, int wanted) {
    return Math.clamp(sharedBytes() / (bytes + 1), 1, wanted);
  }

  /** Waits until there is room for a reader. One that needs more than readers share runs alone. */
  MemoryBudget.Reservation take(long bytes) {
    long most = ALONE * sharedBytes();
    if (bytes > most) {
      throw new BadRecord(
          ("its largest page takes about %d MiB, over this node's limit of %d MiB; give the nodes more"
                  + " memory, or write the file with smaller row groups")
              .formatted((bytes >> 20) + 1, most >> 20));
    }
    return budget.reserve(MemoryUse.PARQUET, bytes, Runnable::run);
  }
}
