package org.evenmatch.base;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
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
  /** A read that takes longer has had to wait. */
  private static final long SLOW_NANOS = 500_000;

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

  /**
   * Maps a few items as they are taken, for reads that a cache mostly answers sooner than a thread
   * starts. Once one has had to wait, all the rest are started.
   */
  public static <T, R> Iterator<R> onceSlow(List<T> items, Function<T, R> function) {
    Deque<T> left = new ArrayDeque<>(items);
    Deque<Future<R>> started = new ArrayDeque<>();
    return new Iterator<>() {
      private boolean wasSlow;

      @Override
      public boolean hasNext() {
        return !left.isEmpty() || !started.isEmpty();
      }

      @Override
      public R next() {
        while (wasSlow && !left.isEmpty()) {
          T item = left.remove();
          started.add(start(() -> function.apply(item)));
        }
        if (!started.isEmpty()) {
          return Waits.result(started.remove());
        }
        long begun = System.nanoTime();
        R result = function.apply(left.remove());
        wasSlow = System.nanoTime() - begun > SLOW_NANOS;
        return result;
      }
    };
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
