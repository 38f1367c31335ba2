package org.evenmatch.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;

/**
 * Keeps the small ranges that are read most often, such as the indexes of tables. Files never
 * change, so nothing in it goes stale. It grows only as far as the memory budget has room.
 */
final class RangeCache {
  /** It may have this fraction of what the budget allows all caches. */
  private static final int SHARE = 3;

  private static final int ENTRY_BYTES = 160;
  private static final int STEP_BYTES = 256 << 10;

  private record Range(String file, int offset, int length) {}

  private final FileSource files;
  private final long limit;
  private final MemoryBudget.Reservation reservation;
  private final Cache<Range, byte[]> ranges =
      Caffeine.newBuilder()
          .maximumWeight(0)
          .weigher((Range _, byte[] bytes) -> ENTRY_BYTES + bytes.length)
          .executor(Runnable::run)
          .build();
  private final Policy.Eviction<Range, byte[]> size = ranges.policy().eviction().orElseThrow();
  private long granted;
  private long added = STEP_BYTES;

  RangeCache(FileSource files, MemoryBudget budget) {
    this.files = files;
    limit = budget.quota(MemoryUse.CACHE).limit() / SHARE;
    reservation = budget.open(MemoryUse.CACHE);
  }

  boolean has(FileRef file, int offset, int length) {
    return ranges.asMap().containsKey(new Range(file.name(), offset, length));
  }

  /** Not the cache's own loading, whose waits a reader's interrupt could not end. */
  byte[] read(FileRef file, int offset, int length) {
    Range range = new Range(file.name(), offset, length);
    byte[] bytes = ranges.getIfPresent(range);
    if (bytes == null) {
      bytes = files.read(file, offset, length);
      if (length < STEP_BYTES) {
        makeRoom(ENTRY_BYTES + length);
        ranges.put(range, bytes);
      }
    }
    return bytes;
  }

  /** Asks the budget anew after each step, and so also gives way to those who wait for it. */
  private synchronized void makeRoom(int bytes) {
    added += bytes;
    if (added > STEP_BYTES) {
      added = bytes;
      long wanted = Math.min(limit, size.weightedSize().orElseThrow() + STEP_BYTES);
      long room = reservation.resize(0, wanted);
      if (room != granted) {
        granted = room;
        size.setMaximum(room);
      }
    }
  }
}
