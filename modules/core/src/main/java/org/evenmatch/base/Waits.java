package org.evenmatch.base;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/** Waits that end in a {@link Failure} when the thread is interrupted. */
public final class Waits {
  private static final Duration GLANCE = Duration.ofMillis(200);

  private Waits() {}

  /**
   * Shortens a wait by up to a twentieth of the usual one, so that it ends together with others.
   * Each moment at which threads wake costs more than all that they then do.
   */
  public static Duration inStep(Duration wait, Duration usual, long nanoTime) {
    return wait.minusNanos(
        Math.floorMod(nanoTime + wait.toNanos(), Math.max(1, usual.toNanos() / 20)));
  }

  /**
   * Throws if the thread is interrupted, which is how a task is cancelled. Every loop that can run
   * for a second calls it, outside its innermost kernel.
   */
  public static void checkInterrupt() {
    if (Thread.currentThread().isInterrupted()) {
      throw Failure.notNow("interrupted");
    }
  }

  public static void acquire(Semaphore semaphore, int permits) {
    try {
      semaphore.acquire(permits);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
  }

  /**
   * A call's answer. If a condition comes to hold first, the call is interrupted and this throws.
   */
  public static <T> T unless(BooleanSupplier pointless, String why, Callable<T> call) {
    FutureTask<T> task = new FutureTask<>(call);
    Thread thread = Thread.startVirtualThread(task);
    try {
      while (!thread.join(GLANCE)) {
        if (pointless.getAsBoolean()) {
          throw Failure.notNow(why);
        }
      }
      return result(task);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } finally {
      task.cancel(true);
    }
  }

  /** The future's value, or what its task threw. */
  public static <T> T result(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
