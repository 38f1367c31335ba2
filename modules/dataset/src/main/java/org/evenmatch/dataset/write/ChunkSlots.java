package org.evenmatch.dataset.write;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryBudget.Quota;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Parallel;

/**
 * The reservations for the chunks and pieces that a process's loads have on their way to the store.
 */
public final class ChunkSlots {
  private final MemoryBudget budget;

  /** All are of one size, so any one serves for a release. */
  private final Queue<MemoryBudget.Reservation> chunks = new ConcurrentLinkedQueue<>();

  public ChunkSlots(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Slots for chunks that no budget counts, as those of a task, whose own share covers them. */
  public ChunkSlots(int count) {
    this(MemoryBudget.only(MemoryUse.CHUNK, Quota.shares(1, count)));
  }

  public MemoryBudget budget() {
    return budget;
  }

  /** How many pieces of files may be read at once. */
  public int forPieces() {
    return budget.quota(MemoryUse.PIECE).atOnce();
  }

  int count() {
    return budget.quota(MemoryUse.CHUNK).atOnce();
  }

  /** Runs some numbered computations, each in a slot, and returns their results in order. */
  <T> List<T> compute(int computations, Function<Integer, T> work) {
    return Parallel.compute(
        IntStream.range(0, computations).boxed().toList(),
        count(),
        number -> {
          take();
          try {
            return work.apply(number);
          } finally {
            release();
          }
        });
  }

  void take() {
    chunks.add(budget.reserve(MemoryUse.CHUNK));
  }

  void release() {
    chunks.remove().close();
  }
}
