package org.evenmatch.consensus;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;

/**
 * Bounds a node's simultaneous calls for the metadata, as each takes a connection on the leader.
 * Each operation has its own places, so that queries do not wait behind a slow log.
 */
final class CallLimit {
  static final int AT_ONCE = 64;

  private final Map<String, Semaphore> places = new ConcurrentHashMap<>();
  private final Duration patience;

  CallLimit(Duration patience) {
    this.patience = patience;
  }

  /** Makes a call in its turn, or throws NOT_NOW if that does not come in time. */
  <T> T inTurn(String operation, Supplier<T> call) {
    Semaphore free = places.computeIfAbsent(operation, _ -> new Semaphore(AT_ONCE, true));
    try {
      if (!free.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS)) {
        throw Failure.notNow("this node has more calls for the leader than are answered in time");
      }
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
    try {
      return call.get();
    } finally {
      free.release();
    }
  }
}
