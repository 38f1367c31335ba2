package org.evenmatch.store;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Failure;

/**
 * Reads this node's copies with a time limit. No interrupt ends a read that hangs in the kernel, so
 * each runs on a thread that can be left behind. That is a platform thread, as a virtual one would
 * take a carrier with it.
 */
final class TimedReads {
  private static final int AT_ONCE = 64;
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("read-", 0).factory());

  private final ReplicaReader.OwnCopies copies;
  private final Semaphore slots = new Semaphore(AT_ONCE);
  private final AtomicInteger leftBehind = new AtomicInteger();

  /** Passes bytes on until the caller has left, and so may use its buffer for something else. */
  private static final class Valve implements ReplicaDisk.Sink {
    private final ReplicaDisk.Sink sink;
    private long passed;
    private boolean shut;

    Valve(ReplicaDisk.Sink sink) {
      this.sink = sink;
    }

    @Override
    public synchronized void accept(byte[] bytes, int offset, int length) {
      if (!shut) {
        sink.accept(bytes, offset, length);
        passed += length;
      }
    }

    synchronized long passed() {
      return passed;
    }

    synchronized void shut() {
      shut = true;
    }
  }

  TimedReads(ReplicaReader.OwnCopies copies) {
    this.copies = copies;
  }

  /** Whether a read that was given up has not returned yet. */
  boolean isStuck() {
    return leftBehind.get() > 0;
  }

  /** Throws NOT_NOW once a whole {@code idle} has brought no bytes. */
  void read(String name, int offset, int length, Duration idle, ReplicaDisk.Sink sink) {
    Valve valve = new Valve(sink);
    try {
      if (!slots.tryAcquire(idle.toNanos(), TimeUnit.NANOSECONDS)) {
        throw late(idle);
      }
      await(start(() -> copies.read(name, offset, length, valve)), valve, idle);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      valve.shut();
    }
  }

  private CompletableFuture<?> start(Runnable read) {
    try {
      return CompletableFuture.runAsync(read, THREADS).whenComplete((_, _) -> slots.release());
    } catch (RuntimeException | Error noThread) {
      slots.release();
      throw noThread;
    }
  }

  private void await(CompletableFuture<?> read, Valve valve, Duration idle)
      throws InterruptedException, ExecutionException {
    for (long before = 0; ; before = valve.passed()) {
      try {
        read.get(idle.toNanos(), TimeUnit.NANOSECONDS);
        return;
      } catch (TimeoutException _) {
        if (valve.passed() == before) {
          leftBehind.incrementAndGet();
          var _ = read.whenComplete((_, _) -> leftBehind.decrementAndGet());
          throw late(idle);
        }
      }
    }
  }

  private static Failure late(Duration idle) {
    return Failure.notNow("its disk has read nothing in " + idle.toSeconds() + " s");
  }
}
