package org.evenmatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LocalRunnerTest {
  private static final int THREADS = 4;

  @TempDir Path scratch;
  private LocalRunner runner;

  @BeforeEach
  void start() {
    MemoryFiles files = new MemoryFiles();
    PartitionStore partitions = new PartitionStore("local", scratch, 1 << 20);
    runner = new LocalRunner(new LocalRunner.Limits(3, THREADS, 1 << 20), files, files, partitions);
  }

  @AfterEach
  void nothingIsLeft() {
    assertThat(runner.partitions().heapUsed()).isZero();
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void threadsRunAtOnceAndSpillAndGiveTheResultOfOne() {
    Phaser allThreads = new Phaser(THREADS);
    ShuffleFlow flow =
        ShuffleFlow.of(
            THREADS,
            20_000,
            (stage, _) -> {
              if (stage.equals("make")) {
                allThreads.arriveAndAwaitAdvance();
              } else if (stage.equals("hash")) {
                assertThat(scratch).isNotEmptyDirectory();
              }
            });

    LocalRunner.Finished finished = runner.run(flow, _ -> {});

    assertThat(finished.commit().result()).isEqualTo(flow.expected());
    assertThat(finished.comparisons().values()).containsExactly(4000L, 4000L, 4000L);
  }

  @Test
  void theFirstFailureStopsTheOtherTasks() {
    ShuffleFlow flow =
        ShuffleFlow.of(
            THREADS,
            20_000,
            (stage, task) -> {
              if (stage.equals("hash") && task == 2) {
                throw Failure.badInput("the cause");
              } else if (stage.equals("hash")) {
                Waits.acquire(new Semaphore(0), 1);
              }
            });

    assertThatThrownBy(() -> runner.run(flow, _ -> {})).hasMessage("the cause");
  }

  @Test
  void aFallbackHidesNoInternalError() {
    for (RuntimeException bug :
        List.of(new IllegalStateException("a bug"), new Failure(Failure.Kind.INTERNAL, "a bug"))) {
      assertThat(runner.run(new FailingFlow(bug), _ -> {}).commit().result())
          .asString()
          .endsWith("a bug");
      assertThat(HiddenErrors.take()).singleElement().asString().endsWith("a bug");
    }
  }

  @Test
  void aLostFileOrALimitIsNoInternalError() {
    for (Failure failure : List.of(Failure.damaged("gone"), Failure.badInput("too large"))) {
      assertThat(runner.run(new FailingFlow(failure), _ -> {}).commit().result())
          .isEqualTo(failure.getMessage());
    }
    assertThat(HiddenErrors.take()).isEmpty();
  }

  @Test
  void aRunThatIsStoppedDoesNotStartAgain() {
    Failure interrupted = Failure.notNow("interrupted");
    assertThatThrownBy(() -> runner.run(new FailingFlow(interrupted), _ -> {}))
        .isSameAs(interrupted);

    RuntimeException stop = new IllegalStateException("stop");
    Flow flow = new FailingFlow(ShuffleFlow.of(THREADS, 100, (_, _) -> {}));
    assertThatThrownBy(
            () ->
                runner.run(
                    flow,
                    _ -> {
                      throw stop;
                    }))
        .isSameAs(stop);
  }

  /** Its fallback commits the reason. */
  private record FailingFlow(Flow first) implements Flow {
    FailingFlow(RuntimeException failure) {
      this(
          _ -> {
            throw failure;
          });
    }

    @Override
    public Commit run(FlowContext context) {
      return first.run(context);
    }

    @Override
    public Optional<Flow> fallback(String why) {
      return Optional.of(_ -> new Commit(why, List.of()));
    }
  }
}
