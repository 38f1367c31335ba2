package org.evenmatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryBudget.Quota;
import org.evenmatch.base.MemoryUse;
import org.junit.jupiter.api.Test;

class RunCacheLoanTest {
  private final MemoryBudget budget =
      new MemoryBudget(
          100,
          Map.of(
              MemoryUse.PARTITIONS, Quota.upTo(40),
              MemoryUse.CACHE, Quota.upTo(15),
              MemoryUse.TASK, Quota.shares(10, 9)));
  private final RunCache cache = new RunCache(budget);
  private int loads;

  @Test
  void lastingValuesUseIdlePartitionMemoryUntilPartitionsNeedIt() {
    askFor(0, 40);
    askFor(0, 40);
    assertThat(loads).isEqualTo(40);

    assertThat(budget.open(MemoryUse.PARTITIONS).resize(0, 35)).isEqualTo(35);

    askFor(25, 40);
    assertThat(loads).isEqualTo(40);
    askFor(0, 40);
    assertThat(budget.held(MemoryUse.PARTITIONS)).isEqualTo(40);
  }

  @Test
  void tasksGetWhatTheyWouldWithoutTheLoan() {
    askFor(0, 40);
    for (int task = 0; task < 9; task++) {
      assertThat(budget.tryReserve(MemoryUse.TASK, Duration.ZERO)).isNotNull();
    }
    assertThat(budget.held(MemoryUse.TASK)).isEqualTo(90);
    assertThat(budget.held(MemoryUse.PARTITIONS)).isZero();
  }

  @Test
  void theValuesOfARunBorrowNothing() {
    for (int value = 0; value < 40; value++) {
      cache.get(new RunCache.Key("job-1", "kind", "" + value), () -> 1, _ -> 1, Runnable::run);
    }
    assertThat(budget.held(MemoryUse.PARTITIONS)).isZero();
  }

  private void askFor(int first, int end) {
    for (int value = first; value < end; value++) {
      cache.get("" + value, Integer.class, () -> loads++, _ -> 1);
    }
  }
}
