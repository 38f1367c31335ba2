package org.evenmatch.rpc;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Supervisor;
import org.jspecify.annotations.Nullable;

/** A gateway's calls to one node. It trades bundles with the node for as long as any is open. */
final class BundleChannel {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Callers try again at once, and hundreds of them would swamp the gateway. */
  private static final Duration FAULT_DELAY = Duration.ofMillis(500);

  private final Rpc rpc;
  private final String address;
  private final long id = ThreadLocalRandom.current().nextLong();
  private final Map<Long, CompletableFuture<Bundle.Answer>> open = new HashMap<>();
  private final ArrayDeque<Bundle.Call> unsent = new ArrayDeque<>();
  private final AtomicBoolean watching = new AtomicBoolean();
  private final Semaphore wanted = new Semaphore(0);
  private long nextCall;
  private boolean trading;

  BundleChannel(Rpc rpc, String address) {
    this.rpc = rpc;
    this.address = address;
  }

  byte[] call(String operation, byte[] request, long timeoutMillis) {
    CompletableFuture<Bundle.Answer> future = new CompletableFuture<>();
    long call = add(operation, request, future);
    try {
      Bundle.Answer answer = future.get(timeoutMillis, TimeUnit.MILLISECONDS);
      if (answer.failure() != null) {
        throw new Failure(answer.failure(), new String(answer.value(), StandardCharsets.UTF_8));
      }
      return answer.value();
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    } catch (ExecutionException | TimeoutException e) {
      String why = e.getCause() == null ? "timed out" : e.getCause().getMessage();
      throw new Failure(
          Failure.Kind.NOT_NOW, address + " did not answer " + operation + ": " + why, e);
    } finally {
      forget(call);
    }
  }

  private synchronized long add(
      String operation, byte[] request, CompletableFuture<Bundle.Answer> future) {
    open.put(nextCall, future);
    unsent.add(new Bundle.Call(nextCall, operation, request));
    if (!trading) {
      trading = true;
      Thread.ofVirtual().name("rpc-bundles").start(Supervisor.lasting("the gateway", this::trade));
    }
    return nextCall++;
  }

  private synchronized void forget(long call) {
    var _ = open.remove(call);
  }

  private void trade() {
    long number = 0;
    for (List<Bundle.Call> calls; (calls = takeCalls()) != null; ) {
      try {
        byte[] bundle = Bundle.pack(new Bundle(id, number++, calls));
        Bundle.Reply reply =
            Bundle.unpack(rpc.call(address, Bundle.DELIVER, bundle, TIMEOUT), Bundle.Reply.class);
        reply.answers().forEach(this::answer);
        pause(reply.pauseMillis());

      } catch (RuntimeException e) {
        LockSupport.parkNanos(FAULT_DELAY.toNanos());
        failAll(e);
        number = 0;
      }
    }
  }

  /** Waits, but no longer than until the node has many answers, as when a stage starts. */
  private void pause(long millis) {
    wanted.drainPermits();
    if (watching.compareAndSet(false, true)) {
      Thread.ofVirtual().name("rpc-bundles-watch").start(this::watch);
    }
    try {
      var _ = wanted.tryAcquire(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
  }

  private void watch() {
    boolean many = false;
    try {
      many = rpc.call(address, Bundle.WATCH, id, TIMEOUT);
    } catch (Failure _) {
      // The next bundle meets the same fault, and deals with it.
    } finally {
      watching.set(false);
      wanted.release(many ? 1 : 0);
    }
  }

  /** The next bundle's calls, or null if none is open and so trading ends. */
  private synchronized @Nullable List<Bundle.Call> takeCalls() {
    List<Bundle.Call> calls = new ArrayList<>();
    for (long bytes = 0; bytes < Bundle.FULL_BYTES && !unsent.isEmpty(); ) {
      Bundle.Call call = unsent.remove();
      if (open.containsKey(call.id())) {
        calls.add(call);
        bytes += call.request().length;
      }
    }
    trading = !open.isEmpty();
    return trading ? calls : null;
  }

  private synchronized void answer(Bundle.Answer answer) {
    Optional.ofNullable(open.remove(answer.id())).ifPresent(future -> future.complete(answer));
  }

  /** Any of their answers may have been in a reply that was lost. */
  private synchronized void failAll(RuntimeException cause) {
    open.values().forEach(future -> future.completeExceptionally(cause));
    open.clear();
    unsent.clear();
  }
}
