package org.evenmatch.api;

import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.runtime.TaskMemory;

/**
 * The heap of a node's requests. One that reads records or results first takes a share, and works
 * in steps that fit it. Look-ups have their own, so that they do not wait behind exports that take
 * hours.
 */
final class RequestMemory {
  /** What a share is for. */
  enum Use {
    /** A long body, or a few records with their keys and pairs. */
    LOOK_UP,
    /** A pass over a whole result: a Parquet row group, and the pairs that are fetched ahead. */
    EXPORT
  }

  /** Equal shares, and the number of requests that wait for one. */
  record Pool(TaskMemory shares, AtomicInteger waiting) {}

  private static final long HEAP_PER_LOOK_UP = 64 << 20;
  private static final long HEAP_PER_EXPORT = 96 << 20;

  private static final long HEAP_PER_THREAD = 1 << 20;

  private final int threads;
  private final Pool lookUps;
  private final Pool exports;

  RequestMemory(long heap) {
    threads = Math.clamp(heap / HEAP_PER_THREAD, 128, 2048);
    lookUps = pool(shares(heap, HEAP_PER_LOOK_UP));
    exports = pool(exportsAtOnce(heap));
  }

  static int exportsAtOnce(long heap) {
    return shares(heap, HEAP_PER_EXPORT);
  }

  /** How many requests may have a thread, whose stack lies beside the heap. */
  int threads() {
    return threads;
  }

  Pool pool(Use use) {
    return use == Use.LOOK_UP ? lookUps : exports;
  }

  private static Pool pool(int shares) {
    return new Pool(new TaskMemory(shares, 1), new AtomicInteger());
  }

  private static int shares(long heap, long heapPerShare) {
    return Math.clamp(heap / heapPerShare, 2, 64);
  }
}
