package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.runtime.MemoryPlan;
import org.junit.jupiter.api.Test;

/** Large plans share 256 MiB, and small ones 64. */
final class LeaderMemoryTest {
  private static final long HEAP = 1 << 30;

  private final MemoryBudget budget = MemoryPlan.of(HEAP, 4).nodeBudget(4);
  private final LeaderMemory memory = new LeaderMemory(budget, HEAP);
  private final AdmissionControl jobs =
      new AdmissionControl(IntStream.rangeClosed(1, 64).mapToObj(n -> "job-" + n).toList());

  private boolean plans(int job, long mib) {
    return memory.tryPlan("job-" + job, mib << 20, jobs);
  }

  @Test
  void largePlansTakeTurnsOldestFirst() {
    assertThat(List.of(plans(1, 200), plans(4, 100), plans(2, 200), plans(3, 50)))
        .containsExactly(true, false, false, false);
    assertThat(budget.held(MemoryUse.RUN)).isEqualTo(200 << 20);

    memory.dropPlan("job-1");

    assertThat(List.of(plans(4, 100), plans(2, 200), plans(3, 50), plans(4, 100)))
        .containsExactly(false, true, true, false);
  }

  @Test
  void aPlanBeyondTheLimitRunsAlone() {
    assertThat(List.of(plans(1, 20), plans(2, 400))).containsExactly(true, false);
    memory.dropPlan("job-1");
    assertThat(List.of(plans(2, 400), plans(3, 20), plans(2, 450)))
        .containsExactly(true, false, true);
  }

  @Test
  void ofRunsThatHoldSomeAndNeedMoreOneGoesOn() {
    assertThat(List.of(plans(1, 120), plans(2, 120))).containsOnly(true);

    assertThat(List.of(plans(1, 150), plans(2, 150), plans(1, 150), plans(2, 160)))
        .containsExactly(false, true, false, true);
    memory.dropPlan("job-2");
    assertThat(plans(1, 150)).isTrue();
  }

  @Test
  void aRunThatAwaitsItsTurnTakesNothingFromThoseBeforeIt() {
    assertThat(List.of(plans(9, 200), plans(8, 200))).containsExactly(false, true);
  }

  @Test
  void aSmallPlanWaitsForNoOther() {
    assertThat(List.of(plans(8, 2), plans(1, 250))).containsOnly(true);
    IntStream.range(2, 8).forEach(job -> plans(job, 250));
    IntStream.range(9, 64).forEach(job -> plans(job, 10));

    assertThat(plans(8, 7)).as("one that grows").isTrue();
    assertThat(plans(64, 4)).as("a new one").isTrue();
  }

  @Test
  void eightGiantsLeaveTheSmallestLeaderRoomForASmallRun() {
    long heap = 123 << 20;
    LeaderMemory least = new LeaderMemory(MemoryPlan.of(heap, 4).nodeBudget(1), heap);
    for (String id : jobs.unfinished().subList(0, 8)) {
      assertThat(least.begin(id, LeaderMemory.RUN_BYTES, false)).isTrue();
      assertThat(least.tryPlan(id, 25 << 20, jobs)).isEqualTo(id.equals("job-1"));
    }

    assertThat(least.begin("job-9", LeaderMemory.RUN_BYTES, false)).isTrue();
  }

  @Test
  void aRunBeginsAlthoughPlansHaveFilledTheBudget() {
    assertThat(plans(1, 680)).isTrue();
    assertThat(budget.held(MemoryUse.RUN)).isEqualTo(budget.ceiling(MemoryUse.RUN));

    assertThat(memory.begin("job-2", LeaderMemory.RUN_BYTES, false)).isTrue();
  }
}
