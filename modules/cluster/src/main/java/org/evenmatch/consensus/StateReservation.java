package org.evenmatch.consensus;

import java.time.Duration;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.membership.Threads;
import org.evenmatch.runtime.MemoryPlan;

/** Takes a voter's metadata off its budget, so that work beside large metadata gets less. */
public final class StateReservation {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** A state takes up to so many times its measured size on the heap. */
  private static final int DECODED = 2;

  private final MemoryBudget.Reservation reservation;

  /** The other half of the heap outside the budget is for Raft and connections. */
  private final long unreserved;

  StateReservation(MemoryBudget budget, long heap) {
    reservation = budget.open(MemoryUse.METADATA);
    unreserved = MemoryPlan.outsideBudget(heap) / 2;
  }

  /** Follows the latest measurement of this node's state, until it is closed. */
  public static AutoCloseable start(LiveCluster cluster, MemoryBudget budget) {
    StateReservation state = new StateReservation(budget, cluster.self().member().memory());
    Runnable step =
        () ->
            state.follow(
                cluster
                    .replica()
                    .map(it -> it.state().size())
                    .map(LockedState.Size::bytes)
                    .orElse(0L));
    return Threads.repeat("state-reservation", PERIOD, step)::interrupt;
  }

  void follow(long measured) {
    reservation.track(Math.max(0, DECODED * measured - unreserved));
  }
}
