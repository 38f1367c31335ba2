package org.evenmatch.base;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A fair semaphore for requests that can be refused. It goes by time and not by length, so that a
 * burst passes whole, and a lasting excess is turned away at once.
 */
@SuppressWarnings("serial") // It is never serialized.
public final class WaitingLine extends Semaphore {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);

  private final long longestNanos;
  private final LongSupplier clock;

  /** When each waiting thread came, oldest first. */
  private final SequencedMap<Thread, Long> waiting = new LinkedHashMap<>();

  public WaitingLine(int permits) {
    this(permits, LONGEST_WAIT, System::nanoTime);
  }

  /** A line with another longest wait than the usual one. */
  public WaitingLine(int permits, Duration longest, LongSupplier clock) {
    super(permits, true);
    longestNanos = longest.toNanos();
    this.clock = clock;
  }

  /**
   * Takes a permit. It gives up after the longest wait, and at once if another has waited for half
   * of that.
   */
  public boolean enter() {
    if (!join()) {
      return false;
    }
    try {
      return tryAcquire(longestNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } finally {
      leave();
    }
  }

  private synchronized boolean join() {
    long now = clock.getAsLong();
    Map.Entry<Thread, Long> oldest = waiting.firstEntry();
    if (oldest != null && now - oldest.getValue() > longestNanos / 2) {
      return false;
    }
    waiting.put(Thread.currentThread(), now);
    return true;
  }

  private synchronized void leave() {
    waiting.remove(Thread.currentThread());
  }
}
