package org.evenmatch.dataset;

import java.util.concurrent.Semaphore;
import org.evenmatch.base.Waits;

/** Bounds the chunks that a node's loads have on their way to the store, all loads together. */
public final class ChunkSlots {
  /** What one load holds while it parses, and what one chunk takes on its way to the store. */
  public static final long CHUNK_MEMORY = 16 << 20;

  private final int count;
  private final Semaphore free;

  /** A piece may wait for memory that a load holds while it waits for a slot, so one is kept. */
  private final Semaphore pieces;

  public ChunkSlots(int count) {
    this.count = count;
    this.free = new Semaphore(count, true);
    this.pieces = new Semaphore(forPieces(), true);
  }

  /** As many as suit a heap and its threads. */
  public static ChunkSlots of(long memory, int threads) {
    return new ChunkSlots(Math.clamp(memory / 6 / CHUNK_MEMORY, 2, threads + 3));
  }

  /** How many pieces of files may be read at once. */
  public int forPieces() {
    return count - 1;
  }

  public void takeForPiece() {
    Waits.acquire(pieces, 1);
    try {
      take();
    } catch (RuntimeException e) {
      pieces.release();
      throw e;
    }
  }

  public void releaseForPiece() {
    release();
    pieces.release();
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
