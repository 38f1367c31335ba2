package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.evenmatch.task.Task;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LeadersShareTest {
  @ParameterizedTest
  @CsvSource({
    // The leader's threads, the members, the tasks, the ms of each, the ms of other runs
    "4, 500, 12, 25, 0, true",
    "4, 500, 12, 25, 300, false",
    "4, 500, 12, 50, 0, false",
    "4, 500, 30, 1, 0, false",
    "4, 500, 1, 150, 0, true",
    "4, 500, 1, 300, 0, false",
    "2, 200, 8, 6, 0, true",
    "2, 200, 12, 25, 0, false",
    "1, 500, 12, 4, 0, false",
    "1, 500, 2, 4, 1000, true",
    "2, 5, 12, 4, 0, false"
  })
  void aStageStaysWithTheLeaderWhileThatEndsItSooner(
      int threads, int members, int tasks, double millis, double ahead, boolean stays) {
    Task<Boolean> task = new Task<>(_ -> true, List.of(), "worker", 0, millis * 1e6);

    assertThat(
            LeadersShare.of(threads, members < 50, members)
                .isSooner(Collections.nCopies(tasks, task), 12, ahead * 1e6))
        .isEqualTo(stays);
  }
}
