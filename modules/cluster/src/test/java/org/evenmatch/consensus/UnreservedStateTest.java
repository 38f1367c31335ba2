package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.runtime.MemoryPlan;
import org.junit.jupiter.api.Test;

final class UnreservedStateTest {
  @Test
  @KnownIssue(
      value = "metadata at its limit and a full budget leave Raft and connections no heap",
      failsAt = "heap left")
  void theLargestStateLeavesRoomBesideTheBudget() {
    long heap = 128 << 20;
    long budget = MemoryPlan.of(heap, 4).nodeBudget(1).capacity();

    assertThat(heap - budget - StateLimit.bytesFor(List.of())).as("heap left").isPositive();
  }
}
