package org.evenmatch.api;

import java.nio.file.Path;
import org.evenmatch.base.MemoryBudget;

/**
 * The memory of a node's requests. One that reads records or results first reserves a share of the
 * budget, and works in steps that fit it.
 *
 * @param scratch a folder for bodies that must not be read at their caller's pace
 */
record RequestMemory(long heap, MemoryBudget budget, Path scratch) {
  private static final long HEAP_PER_THREAD = 1 << 20;

  /** The most that one request may hold beside its share, which is half of the heap. */
  long mostForOne() {
    return heap / 2;
  }

  /** How many requests may have a thread, whose stack lies beside the heap. */
  int threads() {
    return Math.clamp(heap / HEAP_PER_THREAD, 128, 2048);
  }
}
