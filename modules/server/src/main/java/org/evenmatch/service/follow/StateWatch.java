package org.evenmatch.service.follow;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.membership.LeadersMetadata;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.ClusterState;

/**
 * Lets threads wait for conditions of a leader's state. The thread that makes it calls {@link
 * #step}.
 */
final class StateWatch {
  private record Waiter(Predicate<ClusterState> condition, CompletableFuture<Boolean> met) {}

  private final Leadership term;
  private final Thread thread = Thread.currentThread();
  private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean changed = new AtomicBoolean();
  private volatile boolean closed;

  StateWatch(Leadership term) {
    this.term = term;
    term.onChange(this::wake);
  }

  <R> R read(Function<ClusterState, R> reader) {
    return term.read(reader);
  }

  /** An unstarted thread that reads this leader's own state, and acts only in its term. */
  Thread newThread(String name, Runnable duty) {
    return Thread.ofVirtual().name(name).unstarted(() -> new LeadersMetadata(term).during(duty));
  }

  CompletableFuture<Boolean> when(Predicate<ClusterState> condition) {
    Waiter waiter = new Waiter(condition, new CompletableFuture<>());
    waiters.add(waiter);
    wake();
    if (closed) {
      close();
    }
    return waiter.met;
  }

  void await(Predicate<ClusterState> condition) {
    CompletableFuture<Boolean> met = when(condition);
    try {
      var _ = Waits.result(met);
    } finally {
      met.cancel(false);
    }
  }

  /** Waits for a change or a new waiter, and then tests all conditions. */
  void step() {
    while (!changed.getAndSet(false) && !thread.isInterrupted()) {
      LockSupport.park();
    }
    waiters.removeIf(waiter -> waiter.met.isDone());
    if (!waiters.isEmpty()) {
      term.read(state -> waiters.stream().filter(each -> each.condition.test(state)).toList())
          .forEach(waiter -> waiter.met.complete(true));
    }
  }

  void close() {
    closed = true;
    for (Waiter waiter; (waiter = waiters.poll()) != null; ) {
      waiter.met.completeExceptionally(Failure.notNow("this node does not lead"));
    }
  }

  private void wake() {
    changed.set(true);
    LockSupport.unpark(thread);
  }
}
