package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Waits;
import org.evenmatch.execution.TestNodes;
import org.evenmatch.membership.Threads;
import org.evenmatch.task.Flow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NewWorkersTest {
  private final CompletableFuture<Integer> workers = new CompletableFuture<>();
  private final CompletableFuture<String> run = new CompletableFuture<>();
  private final AtomicInteger looks = new AtomicInteger();

  /**
   * Both happen just after the coordinator has looked at the members, and its next look is late.
   */
  @Test
  void aRunHasTheNodesThatJoinedBeforeItStarted(@TempDir Path folder) {
    try (TestNodes nodes = new TestNodes(folder, 1, 0, 1L << 30)) {
      Flow flow =
          context -> {
            workers.complete(context.workers().size());
            return new Flow.Commit("", List.of());
          };
      nodes.cluster.afterPeers =
          () -> {
            int look =
                Thread.currentThread().getName().equals("runs") ? looks.incrementAndGet() : 0;
            if (look == 1) {
              nodes.start("b");
              run.complete(nodes.submit(flow));
            } else if (look == 2) {
              var _ = Threads.await(workers, Duration.ofSeconds(1));
            }
          };

      assertThat(nodes.await(Waits.result(run)).result()).isNotNull();
      assertThat(workers).isCompletedWithValue(2);
    }
  }
}
