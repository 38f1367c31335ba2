package org.evenmatch.api;

import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.train.Trainer;

/**
 * The heap of a training, which counts as its node's only task. So its holder may not wait for a
 * run.
 */
final class TrainingMemory implements AutoCloseable {
  private final MemoryBudget budget;
  private final MemoryBudget.Reservation reservation;

  /** Waits for the running tasks to end. */
  TrainingMemory(MemoryBudget budget) {
    this.budget = budget;
    reservation =
        budget.reserve(MemoryUse.TASK, budget.quota(MemoryUse.TASK).limit(), Runnable::run);
  }

  /** Holds so many bytes in all, or throws. */
  void need(long bytes) {
    // An idle node keeps these too, so no retry would get them.
    long kept = budget.quota(MemoryUse.LOOK_UP).floor() + budget.quota(MemoryUse.CACHE).limit();
    reservation.grow(bytes);
    if (budget.held(MemoryUse.TASK) < bytes) {
      Trainer.require(bytes, budget.capacity() - kept);
      throw Failure.notNow("other work leaves this node too little memory for the training");
    }
  }

  @Override
  public void close() {
    reservation.close();
  }
}
