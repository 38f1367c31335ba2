package org.evenmatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.runtime.MemoryPlan;
import org.junit.jupiter.api.Test;

class EvaluationMemoryTest {
  private final MemoryBudget budget = MemoryPlan.of(400 << 20, 4).nodeBudget(4);

  @Test
  void labelsCountInTheBudgetAndLeaveRoomForATask() throws IOException {
    String table =
        IntStream.range(0, 100_000)
            .mapToObj(row -> "a" + row + ",b" + row)
            .collect(Collectors.joining("\n", "id_l,id_r\n", "\n"));
    try (var _ = budget.reserve(MemoryUse.EXPORT);
        EvaluationMemory memory = new EvaluationMemory(budget)) {
      long share = budget.held(MemoryUse.EXPORT);
      Labels labels =
          new Labels(
              "labels.csv",
              new ByteArrayInputStream(table.getBytes(UTF_8)),
              List.of(),
              Long.MAX_VALUE,
              memory::need);

      assertThat(budget.held(MemoryUse.EXPORT)).isGreaterThan(share / 2 + labels.heapBytes());
      assertThat(budget.tryReserve(MemoryUse.TASK, Duration.ZERO)).isNotNull();
    }
    assertThat(budget.held(MemoryUse.EXPORT)).isZero();
  }

  @Test
  void takesOnlyWhatOtherWorkLeavesAndSaysWhetherARetryCanHelp() {
    try (var _ = budget.reserve(MemoryUse.EXPORT);
        EvaluationMemory memory = new EvaluationMemory(budget)) {
      try (var _ = budget.reserve(MemoryUse.LOAD, 120 << 20, Runnable::run)) {
        assertThat(refusal(memory, 80 << 20)).isEqualTo(Failure.Kind.NOT_NOW);
      }
      memory.need(80 << 20);
      assertThat(refusal(memory, 200 << 20)).isEqualTo(Failure.Kind.BAD_INPUT);
    }
  }

  @Test
  void fewLabelsFitANodeThatHasNothingBeyondItsFloors() {
    MemoryBudget small = MemoryPlan.of(128 << 20, 1).nodeBudget(1);
    try (var _ = small.reserve(MemoryUse.EXPORT);
        EvaluationMemory memory = new EvaluationMemory(small)) {
      memory.need(4 << 20);
      assertThat(refusal(memory, 20 << 20)).isEqualTo(Failure.Kind.BAD_INPUT);
    }
  }

  private static Failure.Kind refusal(EvaluationMemory memory, long bytes) {
    return catchThrowableOfType(Failure.class, () -> memory.need(bytes)).kind();
  }
}
