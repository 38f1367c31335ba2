package org.evenmatch.dataset;

import java.util.concurrent.Semaphore;
import org.evenmatch.base.Waits;

/** Bounds the chunks that a node's loads have on their way to the store, all loads together. */
public final class ChunkSlots {
  private final int count;
  private final Semaphore free;

  public ChunkSlots(int count) {
    this.count = count;
    this.free = new Semaphore(count, true);
  }

  int count() {
    return count;
  }

  void take() {
    Waits.acquire(free, 1);
  }

  void release() {
    free.release();
  }
}
