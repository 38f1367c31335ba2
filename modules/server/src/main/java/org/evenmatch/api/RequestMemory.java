package org.evenmatch.api;

import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;

/**
 * The memory of a node's requests. One that reads records or results first reserves a share of the
 * budget, and works in steps that fit it.
 *
 * @param scratch a folder for bodies that must not be read at their caller's pace
 * @param longSearches turns for the searches that may read many records, which so leave half of the
 *     shares to the quick ones
 */
record RequestMemory(long heap, MemoryBudget budget, Path scratch, Semaphore longSearches) {
  private static final long HEAP_PER_THREAD = 1 << 20;

  RequestMemory(long heap, MemoryBudget budget, Path scratch) {
    this(heap, budget, scratch, half(budget, MemoryUse.SEARCH));
  }

  /** Turns for half of a use's shares. */
  static Semaphore half(MemoryBudget budget, MemoryUse use) {
    return new Semaphore(Math.max(1, budget.quota(use).atOnce() / 2), true);
  }

  /** So many searches of each kind may wait. More are refused, as they would only wait longer. */
  int waitingSearches() {
    return threads() / 32 + 8;
  }

  /** The most that one request may hold beside its share, which is half of the heap. */
  long mostForOne() {
    return heap / 2;
  }

  /** How many requests may have a thread, whose stack lies beside the heap. */
  int threads() {
    return Math.clamp(heap / HEAP_PER_THREAD, 128, 2048);
  }
}
