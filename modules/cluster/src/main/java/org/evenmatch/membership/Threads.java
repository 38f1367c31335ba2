package org.evenmatch.membership;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Supervisor;

/** The few ways in which membership and consensus wait and work in the background. */
public final class Threads {

  private Threads() {}

  /** Repeats a step on a thread of its own, with a pause after each, until it is interrupted. */
  public static Thread repeat(String name, Duration pause, Runnable step) {
    return Thread.ofPlatform().daemon().name(name).start(() -> Retry.repeat(name, pause, step));
  }

  /** The same for a step whose waits all have limits. The node ends if one stands still. */
  public static Thread repeatWatched(String name, Duration pause, Runnable step) {
    Runnable loop =
        () -> {
          try (Supervisor.Watch watch = Supervisor.watch("the thread " + name)) {
            Retry.repeat(
                name,
                pause,
                () -> {
                  watch.progress();
                  step.run();
                });
          }
        };
    return Thread.ofPlatform().daemon().name(name).start(loop);
  }

  public static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
  }

  /** Waits until the future is done, the time is up or the thread is interrupted. */
  public static boolean await(Future<?> future, Duration time) {
    try {
      future.get(time.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      return future.isDone();
    }
    return future.isDone();
  }

  /** The future's value. Any fault but a {@link Failure} becomes NOT_NOW. */
  public static <T> T get(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } catch (ExecutionException e) {
      throw asFailure(Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  private static Failure asFailure(Throwable fault) {
    return fault instanceof Failure failure
        ? failure
        : new Failure(Failure.Kind.NOT_NOW, fault.toString(), fault);
  }

  /** Each key of a poll is in one of the two. A failure says nothing about the answer. */
  public record Poll<K, A>(Map<K, A> answers, Map<K, Failure> failures) {}

  /** The answers of a {@link #poll}, for callers to whom a failed call is no proof of anything. */
  public static <K, A> Map<K, A> askAll(Collection<K> keys, Function<K, A> call) {
    return poll(keys, call).answers();
  }

  /** Makes a call for every key at once. */
  public static <K, A> Poll<K, A> poll(Collection<K> keys, Function<K, A> call) {
    Map<K, Future<A>> calls = new LinkedHashMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      keys.forEach(key -> calls.put(key, threads.submit(() -> call.apply(key))));
    }
    Poll<K, A> poll = new Poll<>(new LinkedHashMap<>(), new LinkedHashMap<>());
    calls.forEach(
        (key, answer) -> {
          switch (answer.state()) {
            case SUCCESS -> poll.answers().put(key, answer.resultNow());
            case FAILED -> poll.failures().put(key, asFailure(answer.exceptionNow()));
            default -> poll.failures().put(key, Failure.notNow("the call was interrupted"));
          }
        });
    return poll;
  }

  public static Duration since(long nanoTime) {
    return Duration.ofNanos(System.nanoTime() - nanoTime);
  }

  public static boolean passed(Duration time, long nanoTime) {
    return since(nanoTime).compareTo(time) >= 0;
  }
}
