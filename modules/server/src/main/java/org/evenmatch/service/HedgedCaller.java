package org.evenmatch.service;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;

/**
 * Puts a question to the one of a file's holders that has the fewest open, as a second call to a
 * node needs a second connection. If the answer is late, it asks another as well.
 */
final class HedgedCaller {
  /** When all answers are late this node is the cause, and more calls would only slow it. */
  static final int EXTRA_CALLS = 4;

  /** A holder with so many open calls is probably silent. */
  static final int STICKY_CALLS = 16;

  private final Map<String, Integer> openCalls = new HashMap<>();
  private final Semaphore extraCalls = new Semaphore(EXTRA_CALLS);

  /**
   * The first answer of any holder, or that of {@code otherwise} if all fail with NOT_NOW.
   *
   * @param inOrder whether the first holder is the best, unless it is far busier than another
   */
  <A> A ask(
      List<String> holders,
      boolean inOrder,
      Duration timeout,
      Function<String, A> call,
      Supplier<A> otherwise) {
    List<String> untried = new ArrayList<>(holders);
    BlockingQueue<Future<A>> ended = new LinkedBlockingQueue<>();
    for (int running = 0; running > 0 || !untried.isEmpty(); ) {
      if (running == 0) {
        start(take(untried, inOrder), call, ended, 0);
        running++;
      }
      try {
        Future<A> answer = ended.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
        if (answer != null) {
          running--;
          return Waits.result(answer);
        }
        if (!untried.isEmpty() && extraCalls.tryAcquire()) {
          start(take(untried, inOrder), call, ended, 1);
          running++;
        }
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.NOT_NOW) {
          throw failure;
        }
      }
    }
    return otherwise.get();
  }

  /** The call is never interrupted, which would close its connection. */
  private <A> void start(
      String holder, Function<String, A> call, BlockingQueue<Future<A>> ended, int extra) {
    Thread.startVirtualThread(
        () -> {
          CompletableFuture<A> answer = new CompletableFuture<>();
          try {
            answer.complete(call.apply(holder));
          } catch (RuntimeException | Error e) {
            answer.completeExceptionally(e);
          } finally {
            giveBack(holder);
            extraCalls.release(extra);
            ended.add(answer);
          }
        });
  }

  private synchronized String take(List<String> untried, boolean inOrder) {
    int step = inOrder ? STICKY_CALLS : 1;
    String holder =
        untried.stream()
            .min(Comparator.comparingInt(node -> openCalls.getOrDefault(node, 0) / step))
            .orElseThrow();
    untried.remove(holder);
    openCalls.merge(holder, 1, Integer::sum);
    return holder;
  }

  private synchronized void giveBack(String holder) {
    openCalls.computeIfPresent(holder, (_, open) -> open == 1 ? null : open - 1);
  }
}
