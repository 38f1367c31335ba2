package org.evenmatch.rpc;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the number and the age of a port's connections that have yet to show a certificate.
 *
 * <p>At the bound, the oldest is closed. But a crowd of real callers must only be slowed, so each
 * handshake that succeeds buys some time in which a new connection waits for a place instead.
 */
@SuppressWarnings("UndefinedEquals") // A future equals only itself, which is what the set needs.
public final class Handshakes {
  /** Each can take about 200 KiB, on the heap and off it. */
  public static final int LIMIT = Math.clamp(Runtime.getRuntime().maxMemory() >> 21, 128, 4096);

  private static final long MOST_PATIENCE = Duration.ofSeconds(3).toNanos();
  private static final long PATIENCE_PER_SUCCESS = Duration.ofMillis(200).toNanos();

  private final int limit;
  private final Duration deadline;
  private final SequencedSet<CompletableFuture<Boolean>> open = new LinkedHashSet<>();
  private long patience = MOST_PATIENCE;

  public Handshakes() {
    this(LIMIT, Protocol.OPENING);
  }

  Handshakes(int limit, Duration deadline) {
    this.limit = limit;
    this.deadline = deadline;
  }

  /**
   * Makes a place for a new connection. The caller completes the result with whether the handshake
   * succeeded, and closes the connection if it completes with false.
   */
  public CompletableFuture<Boolean> begin() {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    CompletableFuture<Boolean> evicted = add(outcome);
    if (evicted != null) {
      evicted.complete(false);
    }
    var _ =
        outcome
            .completeOnTimeout(false, deadline.toNanos(), TimeUnit.NANOSECONDS)
            .thenAccept(succeeded -> remove(outcome, succeeded));
    return outcome;
  }

  private synchronized @Nullable CompletableFuture<Boolean> add(
      CompletableFuture<Boolean> outcome) {
    try {
      while (open.size() >= limit && patience > 0) {
        long start = System.nanoTime();
        TimeUnit.NANOSECONDS.timedWait(this, patience);
        patience = Math.max(0, patience - (System.nanoTime() - start));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    open.add(outcome);
    return open.size() > limit ? open.removeFirst() : null;
  }

  private synchronized void remove(CompletableFuture<Boolean> outcome, boolean succeeded) {
    open.remove(outcome);
    if (succeeded) {
      patience = Math.min(MOST_PATIENCE, patience + PATIENCE_PER_SUCCESS);
    }
    notifyAll();
  }
}
