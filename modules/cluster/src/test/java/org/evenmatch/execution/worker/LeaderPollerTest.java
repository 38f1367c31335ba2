package org.evenmatch.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.WorkerAttempts;
import org.evenmatch.schedule.WorkerReport;
import org.junit.jupiter.api.Test;

final class LeaderPollerTest {
  private static final WorkerAttempts.AttemptExecutor<String> IDLE =
      new WorkerAttempts.AttemptExecutor<>() {
        @Override
        public void keepRuns(List<Assignments.LiveRun> runs) {}

        @Override
        public String start(Assignments.Assignment assignment) {
          return "";
        }

        @Override
        public void cancel(String attempt) {}

        @Override
        public WorkerReport.Step step(String attempt) {
          return WorkerReport.Step.WAITING;
        }
      };

  @Test
  void reportsThatCannotBeMadeDoNotMuteTheWorker() {
    AtomicInteger tries = new AtomicInteger();
    CompletableFuture<WorkerReport> heard = new CompletableFuture<>();
    try (LeaderPoller<String> poller =
        new LeaderPoller<>(
            new WorkerAttempts<>("worker", "boot", IDLE),
            1,
            () -> {
              if (tries.incrementAndGet() <= 3) {
                throw new IllegalStateException("no tallies");
              }
              return Map.of();
            },
            report -> {
              heard.complete(report);
              return Assignments.none(60_000);
            })) {
      poller.start();

      assertThat(heard).succeedsWithin(Duration.ofMinutes(1));
    }
  }
}
