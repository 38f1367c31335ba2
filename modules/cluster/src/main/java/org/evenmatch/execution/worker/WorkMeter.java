package org.evenmatch.execution.worker;

import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.rpc.Rpc;
import org.jspecify.annotations.Nullable;

/** What this process has done for one run, or for all. */
final class WorkMeter {
  private final AtomicLong comparisons = new AtomicLong();
  private final int threads;
  private final Rpc rpc;
  private final long startedAt = System.nanoTime();
  private final long sentBefore;
  private final @Nullable WorkMeter total;
  private int running;
  private long since;
  private long threadNanos;

  /** Whatever it counts is also added to {@code total}. */
  WorkMeter(int threads, Rpc rpc, @Nullable WorkMeter total) {
    this.total = total;
    this.threads = threads;
    this.rpc = rpc;
    this.sentBefore = rpc.bytesSent();
  }

  void compared(long pairs) {
    comparisons.addAndGet(pairs);
    if (total != null) {
      total.compared(pairs);
    }
  }

  /** Notes that tasks have started or, if negative, ended. */
  synchronized void running(int more) {
    long now = System.nanoTime();
    threadNanos += (now - since) * Math.min(running, threads);
    since = now;
    running += more;
    if (total != null) {
      total.running(more);
    }
  }

  synchronized WorkerCounters read(String name, String boot) {
    running(0);
    return new WorkerCounters(
        name,
        boot,
        comparisons.get(),
        threadNanos / threads,
        rpc.bytesSent() - sentBefore,
        rpc.peersSince(startedAt));
  }
}
