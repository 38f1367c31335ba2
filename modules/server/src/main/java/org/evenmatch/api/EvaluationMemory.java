package org.evenmatch.api;

import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;

/**
 * The heap of an evaluation beyond its share as an export. It never waits. Take the share first, as
 * a wait for the share could otherwise be a wait for these bytes.
 */
final class EvaluationMemory implements AutoCloseable {
  private static final long STEP = 1 << 20;

  private final MemoryBudget budget;
  private final MemoryBudget.Reservation reservation;

  /** The part of the share in which an export would write its table. */
  private final long spare;

  private long held;

  EvaluationMemory(MemoryBudget budget) {
    this.budget = budget;
    reservation = budget.open(MemoryUse.EXPORT);
    spare = budget.quota(MemoryUse.EXPORT).share() / 2;
  }

  /** Holds so many bytes in all, or throws. */
  void need(long bytes) {
    long extra = bytes - spare;
    if (extra > held) {
      held = reservation.grow(extra + STEP);
    }
    if (extra <= held) {
      return;
    }
    // An idle node keeps its cache too, so no retry would get that.
    long kept = budget.quota(MemoryUse.EXPORT).share() + budget.quota(MemoryUse.CACHE).limit();
    throw extra > budget.ceiling(MemoryUse.EXPORT) - kept
        ? Failure.badInput(
            "the evaluation does not fit in the node's memory; send fewer labels, or use the"
                + " command evaluate")
        : Failure.notNow("other work leaves this node too little memory for the evaluation");
  }

  @Override
  public void close() {
    reservation.close();
  }
}
