package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.execution.TestNodes;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.runtime.ShuffleFlow;
import org.evenmatch.task.FlowContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallerWorkersTest {
  private static final long LARGE_TASK = 100 << 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunWhoseTasksFitNoLongerIsCutAgain(boolean newLeader, @TempDir Path folder) {
    var cut = new CompletableFuture<Boolean>();
    var joined = new CompletableFuture<Boolean>();
    try (TestNodes nodes = new TestNodes(folder, 3, 0, 8L << 30)) {
      String id =
          nodes.submit(
              context -> {
                long memory = context.decide("cut", Long.class, () -> leastMemory(context));
                cut.complete(true);
                Waits.result(joined);
                return ShuffleFlow.of(4, 100, (_, _) -> fill(memory)).run(context);
              });
      Waits.result(cut);
      nodes.start("d", 128 << 20);
      if (newLeader) {
        nodes.cluster.setLeader("b");
      }
      joined.complete(true);

      RunInfo run = nodes.await(id);

      assertThat(run.state()).as(run.error()).isEqualTo(RunInfo.State.COMMITTED);
      assertThat(Wire.decode(run.result(), Long.class))
          .isEqualTo(ShuffleFlow.of(4, 100, (_, _) -> {}).expected());
    }
  }

  @Test
  void aRunOutlastsAnExportThatKeepsFillingTheHeap(@TempDir Path folder) {
    try (TestNodes nodes = new TestNodes(folder, 1, 0, 128 << 20);
        var _ = nodes.budgets.get("a").reserve(MemoryUse.EXPORT)) {
      AtomicInteger fullHeaps = new AtomicInteger(8);
      String id =
          nodes.submit(
              ShuffleFlow.of(
                  1,
                  100,
                  (_, _) -> {
                    if (fullHeaps.getAndDecrement() > 0) {
                      throw new OutOfMemoryError("pretended");
                    }
                  }));

      assertThat(nodes.await(id).state()).as("state").isEqualTo(RunInfo.State.COMMITTED);
    }
  }

  private static long leastMemory(FlowContext context) {
    return context.workers().stream().mapToLong(FlowContext.Worker::memory).min().orElseThrow();
  }

  private static void fill(long memory) {
    if (memory > LARGE_TASK) {
      throw new OutOfMemoryError("pretended");
    }
  }
}
