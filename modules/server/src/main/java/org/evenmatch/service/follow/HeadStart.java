package org.evenmatch.service.follow;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;

/**
 * Starts the next round's job while the last one is published. See
 * journal/rounds-on-a-large-cluster.md.
 */
final class HeadStart implements AutoCloseable {
  /**
   * By how much entities and publications outlast their jobs. It goes by the lesser of the last two
   * rounds: after one slow publication, the waiting changes need their job most.
   */
  record Delay(Duration last, Duration before) {
    Delay(Duration first) {
      this(first, first);
    }

    Duration next() {
      return Collections.min(List.of(last, before));
    }

    Delay after(Duration job, Duration publishing) {
      return new Delay(publishing.minus(job), last);
    }
  }

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private final CompletableFuture<Void> ended;

  /** Runs {@code start} once the delay has passed and the job is due, unless it is closed first. */
  HeadStart(StateWatch watch, Duration delay, Predicate<ClusterState> isDue, Runnable start) {
    ended =
        CompletableFuture.runAsync(
            () -> {
              if (!Threads.await(closed, delay)) {
                startWhen(watch.when(isDue), start);
              }
            },
            Thread::startVirtualThread);
  }

  private void startWhen(CompletableFuture<Boolean> due, Runnable start) {
    try {
      var _ = Waits.result(CompletableFuture.anyOf(due, closed));
      if (!closed.isDone()) {
        start.run();
      }
    } catch (Failure _) {
      // The next round starts the job itself, and deals with any refusal.
    } finally {
      due.cancel(false);
    }
  }

  /** Waits for a start that is under way, so that the next round finds its job. */
  @Override
  public void close() {
    closed.complete(true);
    var _ = Waits.result(ended);
  }
}
