package org.evenmatch.membership;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Supervisor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How a node tries again: after pauses that double from 20 ms to half a second. */
public final class Retry {
  public static final Duration FOREVER = Duration.ofSeconds(Long.MAX_VALUE);

  private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

  /** Keeps a step that fails again and again from filling the log. */
  private static final class LastLogged {
    private static final Duration QUIET = Duration.ofMinutes(5);

    private @Nullable String message;
    private long loggedAt;

    /** Returns false if the same message was logged lately. */
    boolean replace(String next) {
      if (next.equals(message) && !Threads.passed(QUIET, loggedAt)) {
        return false;
      }
      message = next;
      loggedAt = System.nanoTime();
      return true;
    }
  }

  private Retry() {}

  /** Calls again after each NOT_NOW failure, until the time is up or the thread is interrupted. */
  public static <T> T call(Duration timeout, Supplier<T> action) {
    return call(timeout, action, (_, pause) -> Threads.sleep(pause));
  }

  /** The same, with the caller's own way to wait, which may end a pause early. */
  public static <T> T call(
      Duration timeout, Supplier<T> action, BiConsumer<Failure, Duration> waiter) {
    long start = System.nanoTime();
    for (Duration pause = FIRST_PAUSE; ; ) {
      try {
        return action.get();
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.NOT_NOW || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
        waiter.accept(failure, pause);
        if (Threads.passed(timeout, start)) {
          throw failure;
        }
        pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE));
      }
    }
  }

  /** Repeats a step, with a pause after each, until the thread is interrupted. */
  public static void repeat(String name, Duration pause, Runnable step) {
    LastLogged last = new LastLogged();
    while (!Thread.currentThread().isInterrupted()) {
      if (attempt(name, step, last)) {
        attempt(name, () -> Threads.sleep(pause));
      }
    }
  }

  /**
   * Runs a step of background work. If it fails, this logs why, pauses, and returns false. A class
   * that has failed to load stays so, and then the {@link Supervisor} ends the node.
   */
  public static boolean attempt(String name, Runnable step) {
    return attempt(name, step, new LastLogged());
  }

  private static boolean attempt(String name, Runnable step, LastLogged last) {
    try {
      step.run();
      return true;
    } catch (LinkageError | OutOfMemoryError e) {
      Supervisor.ended(name, e);
      throw e;
    } catch (RuntimeException | Error e) {
      if (Thread.currentThread().isInterrupted()) {
        return false;
      }
      // Not a field, as commands use this class too and would start the logging for nothing.
      Logger log = LoggerFactory.getLogger(Retry.class);
      if (e instanceof Failure failure && failure.kind() != Failure.Kind.INTERNAL) {
        if (last.replace(failure.getMessage())) {
          log.info("{}: {}", name, e.getMessage());
        }
      } else {
        log.error("{} failed", name, e);
      }
      Threads.await(new CompletableFuture<>(), LONGEST_PAUSE);
      return false;
    }
  }
}
