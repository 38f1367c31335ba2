package org.evenmatch.base;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;

/**
 * Threads for long computations. Virtual threads carry all calls between nodes and are never
 * preempted, so on a node of one core a computation on one of them would stop all calls.
 */
public final class ComputeThreads {
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().daemon().name("compute-", 0).factory();

  private ComputeThreads() {}

  public static ExecutorService executor() {
    return Executors.newCachedThreadPool(THREADS);
  }

  /** Computes on such a thread and waits for its end, also after passing an interrupt on. */
  public static <T> T call(Callable<T> work) throws IOException {
    try (ExecutorService thread = executor()) {
      Future<T> result = thread.submit(work);
      try {
        return result.get();
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      } catch (ExecutionException e) {
        Parallel.rethrow(e.getCause());
        throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
      }
    }
  }
}
