package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Duration;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.runtime.MemoryPlan;
import org.junit.jupiter.api.Test;

class TrainingMemoryTest {
  private final MemoryBudget budget = MemoryPlan.of(400 << 20, 4).nodeBudget(4);

  @Test
  void noTaskRunsBesideATraining() {
    try (var _ = new TrainingMemory(budget)) {
      assertThat(budget.tryReserve(MemoryUse.TASK, Duration.ZERO)).isNull();
      assertThat(budget.tryReserve(MemoryUse.LOOK_UP, Duration.ZERO)).isNotNull();
    }
    assertThat(budget.tryReserve(MemoryUse.TASK, Duration.ZERO)).isNotNull();
  }

  @Test
  void takesOnlyWhatOtherWorkLeavesAndSaysWhetherARetryCanHelp() {
    try (TrainingMemory memory = new TrainingMemory(budget)) {
      try (var _ = budget.reserve(MemoryUse.LOAD, 90 << 20, Runnable::run)) {
        assertThat(refusal(memory, 220 << 20)).isEqualTo(Failure.Kind.NOT_NOW);
      }
      memory.need(220 << 20);
      assertThat(budget.held(MemoryUse.TASK)).isEqualTo(220 << 20);
      assertThat(refusal(memory, 300 << 20)).isEqualTo(Failure.Kind.BAD_INPUT);
    }
  }

  private static Failure.Kind refusal(TrainingMemory memory, long bytes) {
    return catchThrowableOfType(Failure.class, () -> memory.need(bytes)).kind();
  }
}
