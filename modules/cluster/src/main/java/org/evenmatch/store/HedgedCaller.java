package org.evenmatch.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.jspecify.annotations.Nullable;

/**
 * Puts a question to the one of a file's holders that has the fewest open, as a second call to a
 * node needs a second connection. If the answer is late, it asks another as well.
 */
public final class HedgedCaller {
  /** When all answers are late this node is the cause, and more calls would only slow it. */
  static final int EXTRA_CALLS = 4;

  /** A holder with so many open calls is probably silent. */
  static final int STICKY_CALLS = 16;

  private static final Duration SHORTEST_HEDGE = Duration.ofMillis(10);

  /** Each further look-up in a call counts as a transfer of this size. */
  private static final int BYTES_PER_LOOK_UP = 32 << 10;

  private static final int MOST_COUNTED = 1 << 10;

  /**
   * When a call is late.
   *
   * @param kind calls of one kind take about as long, and are late after a few usual times. It is
   *     null if they differ too much for that.
   * @param lookUps how many of that kind the call carries
   * @param longest it is late after this in any case
   */
  public record Deadline(@Nullable Class<?> kind, int lookUps, Duration longest) {
    public static Deadline fixed(Duration longest) {
      return new Deadline(null, 1, longest);
    }

    int bytes() {
      return Math.min(lookUps - 1, MOST_COUNTED) * BYTES_PER_LOOK_UP;
    }
  }

  /** One way to get the answer: from a holder, or else somehow. */
  private record Way<A>(@Nullable String holder, Supplier<A> call) {}

  private record Ended<A>(Way<A> way, Future<A> answer, long nanos) {}

  private final Map<String, Integer> openCalls = new HashMap<>();
  private final Semaphore extraCalls = new Semaphore(EXTRA_CALLS);
  private final Map<Class<?>, HedgeDelay> delays = new ConcurrentHashMap<>();
  private final Doubts doubts = new Doubts(System::nanoTime);

  /** Whether another holder has lately had to answer for this one. */
  public boolean doubts(String holder) {
    return doubts.has(holder);
  }

  /**
   * The first answer of any holder, or that of {@code otherwise} if all fail with NOT_NOW.
   *
   * @param inOrder whether the first holder is the best, unless it is far busier than another
   */
  public <A> A ask(
      List<String> holders,
      boolean inOrder,
      Deadline deadline,
      Function<String, A> call,
      Supplier<A> otherwise) {
    List<String> untried = new ArrayList<>(holders);
    return new Race<A>(deadline)
        .run(holders.size(), _ -> to(take(untried, inOrder), call), _ -> otherwise.get());
  }

  /** The answer of one holder or, if that is late or fails with NOT_NOW, perhaps of others. */
  public <A> A ask(
      String holder, Deadline deadline, Function<String, A> call, Supplier<A> elsewhere) {
    return new Race<A>(deadline)
        .run(
            2,
            number -> number == 0 ? to(open(holder), call) : new Way<>(null, elsewhere),
            failure -> {
              throw failure;
            });
  }

  private <A> Way<A> to(String holder, Function<String, A> call) {
    return new Way<>(
        holder,
        () -> {
          try {
            return call.apply(holder);
          } finally {
            giveBack(holder);
          }
        });
  }

  private final class Race<A> {
    private final Deadline deadline;
    private final @Nullable HedgeDelay delay;
    private final BlockingQueue<Ended<A>> ended = new LinkedBlockingQueue<>();
    private final List<Way<A>> running = new ArrayList<>();
    private final long begun = System.nanoTime();

    Race(Deadline deadline) {
      this.deadline = deadline;
      this.delay =
          deadline.kind == null
              ? null
              : delays.computeIfAbsent(deadline.kind, _ -> new HedgeDelay(SHORTEST_HEDGE));
    }

    A run(int count, Function<Integer, Way<A>> ways, Function<Failure, A> otherwise) {
      long longest = deadline.longest.toNanos();
      long early = delay == null ? longest : Math.min(longest, delay.early(deadline.bytes()));
      Failure last = null;
      long quiet = 0;
      for (int started = 0; !running.isEmpty() || started < count; ) {
        if (running.isEmpty()) {
          start(ways.apply(started++), 0);
          quiet = 0;
        }
        try {
          Ended<A> next =
              ended.poll(started < count ? early : Long.MAX_VALUE, TimeUnit.NANOSECONDS);
          if (next != null) {
            return answer(next);
          }
          quiet += early;
          boolean rationed = delay != null && delay.allowsEarly();
          if (rationed || (quiet >= longest && extraCalls.tryAcquire())) {
            start(ways.apply(started++), rationed ? 0 : 1);
            quiet = 0;
          }
        } catch (InterruptedException e) {
          throw Failure.interrupted(e);
        } catch (Failure failure) {
          if (failure.kind() != Failure.Kind.NOT_NOW) {
            throw failure;
          }
          last = failure;
        }
      }
      return otherwise.apply(last == null ? Failure.notNow("no holder is up") : last);
    }

    /** Only winners are timed, so one stalled holder does not delay the next hedges. */
    private A answer(Ended<A> next) {
      List<Way<A>> overtaken = List.copyOf(running.subList(0, running.indexOf(next.way)));
      running.remove(next.way);
      A answer = Waits.result(next.answer);
      for (Way<A> way : overtaken) {
        if (way.holder != null) {
          doubts.overtaken(way.holder, System.nanoTime() - begun);
        }
      }
      if (next.way.holder != null && delay != null) {
        delay.took(next.nanos, deadline.bytes());
        doubts.kept(next.way.holder);
      }
      return answer;
    }

    /** The call is never interrupted, which would close its connection. */
    private void start(Way<A> way, int extra) {
      running.add(way);
      long start = System.nanoTime();
      Thread.startVirtualThread(
          () -> {
            CompletableFuture<A> answer = new CompletableFuture<>();
            try {
              answer.complete(way.call.get());
            } catch (RuntimeException | Error e) {
              answer.completeExceptionally(e);
            } finally {
              extraCalls.release(extra);
              ended.add(new Ended<>(way, answer, System.nanoTime() - start));
            }
          });
    }
  }

  private synchronized String take(List<String> untried, boolean inOrder) {
    int step = inOrder ? STICKY_CALLS : 1;
    String holder =
        untried.stream()
            .min(
                Comparator.comparing(doubts::has)
                    .thenComparingInt(node -> openCalls.getOrDefault(node, 0) / step))
            .orElseThrow();
    untried.remove(holder);
    return open(holder);
  }

  private synchronized String open(String holder) {
    openCalls.merge(holder, 1, Integer::sum);
    return holder;
  }

  private synchronized void giveBack(String holder) {
    openCalls.computeIfPresent(holder, (_, open) -> open == 1 ? null : open - 1);
  }
}
