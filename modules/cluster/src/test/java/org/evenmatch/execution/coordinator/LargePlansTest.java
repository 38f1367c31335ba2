package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Waits;
import org.evenmatch.execution.TestNodes;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.runtime.ShuffleFlow;
import org.evenmatch.task.Flow;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LargePlansTest {
  /** They take 391 MiB, so two are too many for a heap of 1 GiB. */
  private static final long GIANT = 3_200_000;

  private final AtomicInteger planned = new AtomicInteger();
  private final CompletableFuture<Boolean> scored = new CompletableFuture<>();
  private TestNodes nodes;

  @BeforeEach
  void start(@TempDir Path folder) {
    nodes = new TestNodes(folder, 3, 0, 1L << 30);
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  private String submit(long tiles) {
    return nodes.submit(
        context -> {
          context.reserveTiles(tiles);
          planned.incrementAndGet();
          return new Flow.Commit(Waits.result(scored), List.of());
        });
  }

  @Test
  void giantsPlanOneAtATimeOnEveryLeaderAndHoldNoSmallRunUp() {
    List<String> giants = IntStream.range(0, 8).mapToObj(_ -> submit(GIANT)).toList();
    until(() -> planned.get() >= 1 && waiting(giants, "memory on the leader") == 7);
    assertCommits(nodes.submit(ShuffleFlow.of(4, 100, (_, _) -> {})));
    assertThat(planned).hasValue(1);

    nodes.cluster.setLeader("b");
    until(() -> planned.get() >= 2 && waiting(giants, "memory on the leader") == 7);
    assertThat(planned).hasValue(2);

    scored.complete(true);
    giants.forEach(this::assertCommits);
    until(() -> nodes.budgets.get("b").held(MemoryUse.RUN) == 0);
  }

  @Test
  void theGiantThatWasAtWorkGoesOnUnderTheNextLeader() {
    CompletableFuture<Boolean> counted = new CompletableFuture<>();
    String older =
        nodes.submit(
            context -> {
              Waits.result(counted);
              context.reserveTiles(GIANT);
              return new Flow.Commit(Waits.result(scored), List.of());
            });
    submit(GIANT);
    until(() -> planned.get() == 1);
    counted.complete(true);

    nodes.cluster.setLeader("b");

    until(() -> planned.get() == 2 && waiting(List.of(older), "memory on the leader") == 1);
    scored.complete(true);
    assertCommits(older);
  }

  @Test
  void aPlanThatSomeLeaderCouldNotHoldIsRefusedAtOnce() {
    nodes.start("d", 512 << 20);
    scored.complete(true);

    assertThat(nodes.await(submit(GIANT)).error())
        .contains("too many to plan in a heap of 512 MiB");
    assertThat(planned).hasValue(0);
  }

  @Test
  void aSmallerLeaderThatCameLaterNeitherPlansNorFailsIt() {
    String id = submit(GIANT);
    until(() -> planned.get() == 1);
    nodes.start("d", 512 << 20);

    nodes.cluster.setLeader("d");
    until(() -> waiting(List.of(id), "a leader with more --memory") == 1);
    assertThat(planned).hasValue(1);

    nodes.cluster.setLeader("b");
    until(() -> planned.get() == 2);
    scored.complete(true);
    assertCommits(id);
  }

  private long waiting(List<String> ids, String what) {
    return ids.stream()
        .filter(id -> String.valueOf(nodes.runs.status(id).waitingFor()).contains(what))
        .count();
  }

  private void assertCommits(String id) {
    RunInfo run = nodes.await(id);
    assertThat(run.state()).as(run.error()).isEqualTo(RunInfo.State.COMMITTED);
  }

  private static void until(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Threads.sleep(Duration.ofMillis(5));
    }
  }
}
