package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.metadata.Member;
import org.evenmatch.runtime.MemoryPlan;
import org.junit.jupiter.api.Test;

final class UnreservedStateTest {
  @Test
  void largeMetadataIsTakenOffTheBudgetWhileTheNodeVotes() {
    long heap = 1 << 30;
    MemoryBudget budget = MemoryPlan.of(heap, 4).nodeBudget(1);
    StateReservation reservation = new StateReservation(budget, heap);

    reservation.follow(10 << 20);
    assertThat(budget.held(MemoryUse.METADATA)).isZero();

    long largest = StateLimit.bytesFor(List.of(new Member("a", "a", "a:1", "", 1, heap)));
    reservation.follow(largest);
    long forWork = budget.capacity() - budget.held(MemoryUse.METADATA);
    assertThat(heap - forWork - 2 * largest).as("for Raft and connections").isEqualTo(heap / 8);

    reservation.follow(0);
    assertThat(budget.held(MemoryUse.METADATA)).isZero();
  }

  @Test
  @KnownIssue(
      value =
          "on the smallest node, the floors of the budget leave no room to reserve full metadata",
      failsAt = "heap left")
  void theLargestStateLeavesRoomBesideTheBudget() {
    long heap = 128 << 20;
    MemoryBudget budget = MemoryPlan.of(heap, 4).nodeBudget(1);
    long largest = StateLimit.bytesFor(List.of());
    new StateReservation(budget, heap).follow(largest);
    long forWork = budget.capacity() - budget.held(MemoryUse.METADATA);

    assertThat(heap - forWork - 2 * largest).as("heap left").isPositive();
  }
}
