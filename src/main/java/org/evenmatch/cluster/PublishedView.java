package org.evenmatch.cluster;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.evenmatch.base.Waits;

/** The leader's current view, with the heartbeats that wait for the next one. */
final class PublishedView {
  private final MemberView view;
  private final Map<Long, byte[]> differences = new ConcurrentHashMap<>();

  // One future each: on a shared future or latch, every time-out scans all other waiters.
  private final Map<Thread, CompletableFuture<Boolean>> held;
  private volatile boolean released;

  PublishedView(MemberView view) {
    this(view, new ConcurrentHashMap<>());
  }

  private PublishedView(MemberView view, Map<Thread, CompletableFuture<Boolean>> held) {
    this.view = view;
    this.held = held;
  }

  /** The next view, which takes over the heartbeats that are held. */
  PublishedView succeededBy(MemberView next) {
    return new PublishedView(next, held);
  }

  MemberView view() {
    return view;
  }

  /** The difference from an earlier view, encoded once for all the nodes that have that one. */
  byte[] since(MemberView base) {
    return differences.computeIfAbsent(base.digest(), _ -> view.since(base));
  }

  /** Waits for about one heartbeat period, or until {@link #release}. */
  void hold() {
    long period = Beat.period(view.peers().size()).toMillis();
    CompletableFuture<Boolean> wake = new CompletableFuture<>();
    held.put(Thread.currentThread(), wake);
    if (!released) {
      Duration wait =
          Duration.ofMillis(ThreadLocalRandom.current().nextLong(period * 4 / 5, period));
      Threads.await(wake, Waits.inStep(wait, Duration.ofMillis(period), System.nanoTime()));
    }
    held.remove(Thread.currentThread());
  }

  void release() {
    released = true;
    held.values().forEach(wake -> wake.complete(true));
  }
}
