package org.evenmatch.runtime;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.RunEvent;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** One run of a {@link LocalRunner}. A stage is complete when {@link #submit} returns. */
final class LocalFlowContext implements FlowContext, AutoCloseable {
  private record Done<S>(String name, int size, List<Stage.Accepted<S>> await)
      implements Stage<S> {}

  final LocalRunner runner;
  final String id;
  final RunCache cache;
  final TaskMemory memory;
  private final LocalRunner.Listener listener;
  private final List<Worker> workers;
  private final Set<String> stages = new HashSet<>();
  private final Map<String, byte[]> decisions = new ConcurrentHashMap<>();
  private final Map<String, Long> comparisons = new ConcurrentHashMap<>();
  private final List<RunEvent> timeline = new ArrayList<>();
  private final LongAdder busyNanos = new LongAdder();

  LocalFlowContext(LocalRunner runner, String id, LocalRunner.Listener listener, RunCache cache) {
    LocalRunner.Limits limits = runner.limits();
    this.runner = runner;
    this.id = id;
    this.listener = listener;
    this.memory = new TaskMemory(runner.budget());
    int threadsEach = Math.max(1, limits.threads() / limits.workers());
    this.cache = cache;
    this.workers =
        IntStream.range(0, limits.workers())
            .mapToObj(LocalRunner::workerId)
            .map(worker -> new Worker(worker, worker, threadsEach, limits.taskMemory()))
            .toList();
  }

  @Override
  public List<Worker> workers() {
    return workers;
  }

  @Override
  public <T> T decide(String name, Class<T> type, Supplier<T> decision) {
    if (!decisions.containsKey(name)) {
      decisions.put(name, Wire.encode(decision.get()));
    }
    return decided(name, type);
  }

  <T> T decided(String name, Class<T> type) {
    return Wire.decode(Objects.requireNonNull(decisions.get(name), name), type);
  }

  @Override
  public void phase(String name) {
    note(RunEvent.Type.PHASE, name);
  }

  @Override
  public <S> Stage<S> submit(String name, Class<S> summary, List<Task<S>> tasks) {
    if (!stages.add(name)) {
      throw new IllegalArgumentException("stage " + name + " was submitted twice");
    }
    note(RunEvent.Type.STAGE_STARTED, name);
    String phase = RunEvent.lastPhase(timeline);
    double cost = Math.max(1, tasks.stream().mapToDouble(Task::cost).sum());
    DoubleAdder done = new DoubleAdder();
    IntFunction<Stage.Accepted<S>> attempt =
        index -> {
          long start = System.nanoTime();
          try (LocalTaskContext context = new LocalTaskContext(this, tasks.get(index))) {
            Stage.Accepted<S> accepted = context.run(name, index, summary);
            busyNanos.add(System.nanoTime() - start);
            return accepted;
          }
        };
    List<Stage.Accepted<S>> accepted =
        runAll(
            tasks.size(),
            attempt,
            index -> {
              done.add(tasks.get(index).cost());
              listener.advanced(phase, Math.min(1, done.sum() / cost));
            });
    note(RunEvent.Type.STAGE_ENDED, name);
    return new Done<>(name, tasks.size(), accepted);
  }

  private void note(RunEvent.Type type, String text) {
    timeline.add(new RunEvent(System.currentTimeMillis(), type, text));
  }

  /**
   * Returns only when no task is running any more, also after a failure or an interrupt. {@code
   * finished} hears of each task on this thread.
   */
  private <R> List<R> runAll(int count, IntFunction<R> attempt, IntConsumer finished) {
    int threads = runner.limits().threads();
    if (threads == 1) {
      List<R> results = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        results.add(attempt.apply(i));
        finished.accept(i);
      }
      return results;
    }
    try (ExecutorService pool =
        Executors.newFixedThreadPool(threads, Thread.ofPlatform().name("task-", 0).factory())) {
      try {
        CompletionService<Map.Entry<Integer, R>> ended = new ExecutorCompletionService<>(pool);
        List<Future<Map.Entry<Integer, R>>> results = new ArrayList<>();
        IntStream.range(0, count)
            .forEach(i -> results.add(ended.submit(() -> Map.entry(i, attempt.apply(i)))));
        for (int i = 0; i < count; i++) {
          finished.accept(Waits.result(ended.take()).getKey());
        }
        return results.stream().map(result -> result.resultNow().getValue()).toList();
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      } finally {
        pool.shutdownNow();
      }
    }
  }

  @Override
  public void release(Stage<?> stage) {
    runner.partitions().drop(id, stage.name()::equals);
  }

  @Override
  public FileSource files() {
    return runner.files();
  }

  @Override
  public FileSink sink() {
    return runner.sink();
  }

  void compared(String worker, long pairs) {
    comparisons.merge(worker, pairs, Long::sum);
    listener.compared(pairs);
  }

  LocalRunner.Finished finish(Flow.Commit commit) {
    phase("commit");
    Map<String, Long> all = new LinkedHashMap<>();
    workers.forEach(worker -> all.put(worker.id(), 0L));
    all.putAll(comparisons);
    double busySeconds = busyNanos.sum() / 1e9 / runner.limits().threads();
    return new LocalRunner.Finished(commit, all, busySeconds, List.copyOf(timeline));
  }

  @Override
  public void close() {
    runner.partitions().drop(id, _ -> true);
    cache.forget(id);
  }
}
