package org.evenmatch.base;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Overlaps blocking calls, such as reads from other nodes. */
public final class Parallel {
  private Parallel() {}

  /** Maps items in order, some at a time. The first failure stops the rest, and is thrown. */
  public static <T, R> List<R> map(List<T> items, int atOnce, Function<T, R> function) {
    return map(items, atOnce, Executors::newVirtualThreadPerTaskExecutor, function);
  }

  /** Starts a blocking call beside the caller, who takes its value with {@link Waits#result}. */
  public static <R> Future<R> start(Supplier<R> call) {
    FutureTask<R> task = new FutureTask<>(call::get);
    Thread.startVirtualThread(task);
    return task;
  }

  /** Like {@link #map}, for long computations. */
  public static <T, R> List<R> compute(List<T> items, int atOnce, Function<T, R> function) {
    return map(items, atOnce, ComputeThreads::executor, function);
  }

  /** The same for long computations without a result. */
  public static void run(List<Runnable> steps, int atOnce) {
    var _ =
        compute(
            steps,
            atOnce,
            step -> {
              step.run();
              return step;
            });
  }

  private static <T, R> List<R> map(
      List<T> items, int atOnce, Supplier<ExecutorService> executor, Function<T, R> function) {
    if (items.size() <= 1 || atOnce == 1) {
      return items.stream().map(function).toList();
    }
    AtomicReferenceArray<R> results = new AtomicReferenceArray<>(items.size());
    AtomicInteger next = new AtomicInteger();
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    try (ExecutorService threads = executor.get()) {
      for (int thread = 0; thread < Math.min(atOnce, items.size()); thread++) {
        threads.execute(
            () -> {
              try {
                for (int i = next.getAndIncrement(); i < items.size(); i = next.getAndIncrement()) {
                  results.set(i, function.apply(items.get(i)));
                }
              } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
                next.set(items.size());
              }
            });
      }
    }
    rethrow(failure.get());
    if (next.get() < items.size()) {
      throw Failure.notNow("interrupted");
    }
    return IntStream.range(0, items.size()).mapToObj(results::get).toList();
  }

  /** Throws what another thread caught, if anything. */
  public static void rethrow(@Nullable Throwable failure) {
    if (failure instanceof RuntimeException e) {
      throw e;
    }
    if (failure instanceof Error e) {
      throw e;
    }
  }
}
