package org.evenmatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryBudget.Quota;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.partition.TaskPartitions;
import org.evenmatch.task.TaskContext;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two tasks need one value on a node that lets one compute. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedLoadTest {
  private final MemoryBudget budget =
      new MemoryBudget(
          100,
          Map.of(
              MemoryUse.PARTITIONS, Quota.upTo(40),
              MemoryUse.CACHE, Quota.upTo(15),
              MemoryUse.TASK, Quota.shares(10, 2)));
  private final RunCache cache = new RunCache(budget);
  private final Semaphore permit = new Semaphore(1);
  @TempDir private Path folder;

  static Stream<BiFunction<TaskContext, Supplier<String>, String>> caches() {
    return Stream.of(
        (task, loader) -> task.cached("name", String.class, loader, _ -> 1),
        (task, loader) -> task.kept().get("name", String.class, loader, _ -> 1));
  }

  @ParameterizedTest
  @MethodSource("caches")
  void theOneThatWaitsLetsTheLoaderGoOn(BiFunction<TaskContext, Supplier<String>, String> get) {
    var secondComputes = new CompletableFuture<Boolean>();
    var secondGot = new CompletableFuture<String>();
    Runnable second =
        () -> {
          permit.acquireUninterruptibly();
          secondComputes.complete(true);
          secondGot.complete(get.apply(new PermittedTask(), () -> "loaded twice"));
        };
    PermittedTask first = new PermittedTask();
    Supplier<String> loader =
        () -> {
          Thread.ofVirtual().start(second);
          first.block(secondComputes::join);
          return "loaded";
        };

    permit.acquireUninterruptibly();
    assertThat(get.apply(first, loader)).isEqualTo("loaded");
    permit.release();
    assertThat(secondGot.join()).isEqualTo("loaded");
  }

  /** As a worker's, it holds the permit unless it waits. */
  private final class PermittedTask extends AbstractTaskContext {
    PermittedTask() {
      TaskPartitions none = new TaskPartitions(new PartitionStore("node", folder, budget), 10);
      super("job-1", none, SharedLoadTest.this.cache, new TaskMemory(budget));
    }

    @Override
    protected void block(Runnable wait) {
      permit.release();
      wait.run();
      permit.acquireUninterruptibly();
    }

    @Override
    protected <T> T fetchDecision(String name, Class<T> type) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileSource files() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileSink sink() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void progress(long comparisons) {}
  }
}
