package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.evenmatch.base.MemoryBudget.Quota;
import org.junit.jupiter.api.Test;

final class PausedRequestsTest {
  private final MemoryBudget budget =
      new MemoryBudget(
          100, Map.of(MemoryUse.LOAD, Quota.shares(10, 2), MemoryUse.TASK, Quota.shares(10, 2)));

  @Test
  void aPauseHoldsBackLoadsAndNoTasks() {
    BooleanSupplier anyRequest = budget.watchRequests();
    Runnable resume = budget.pauseRequests();

    assertThat(budget.tryReserve(MemoryUse.LOAD, Duration.ZERO)).isNull();
    budget.reserve(MemoryUse.TASK).close();
    assertThat(anyRequest.getAsBoolean()).isFalse();

    budget
        .reserve(
            MemoryUse.LOAD,
            10,
            wait -> {
              resume.run();
              wait.run();
            })
        .close();
    assertThat(anyRequest.getAsBoolean()).isTrue();
  }
}
