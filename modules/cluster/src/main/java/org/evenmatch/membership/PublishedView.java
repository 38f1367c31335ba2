package org.evenmatch.membership;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.evenmatch.base.Waits;

/** The leader's current view, with the heartbeats that wait for the next one. */
final class PublishedView {
  private final MemberView view;
  private final Map<Long, byte[]> differences = new ConcurrentHashMap<>();

  private final Set<Runnable> held;
  private volatile boolean released;

  PublishedView(MemberView view) {
    this(view, ConcurrentHashMap.newKeySet());
  }

  private PublishedView(MemberView view, Set<Runnable> held) {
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

  /** Completes after about one heartbeat period, or at {@link #release}. */
  CompletableFuture<Boolean> hold() {
    Duration period = HeartbeatRequest.period(view.peers().size());
    long nanos = ThreadLocalRandom.current().nextLong(period.toNanos() * 4 / 5, period.toNanos());
    Duration wait = Waits.inStep(Duration.ofNanos(nanos), period, System.nanoTime());
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Runnable wake = () -> done.complete(true);
    held.add(wake);
    return done.completeOnTimeout(true, released ? 0 : wait.toNanos(), TimeUnit.NANOSECONDS)
        .thenApply(_ -> held.remove(wake));
  }

  void release() {
    released = true;
    held.forEach(Runnable::run);
  }
}
