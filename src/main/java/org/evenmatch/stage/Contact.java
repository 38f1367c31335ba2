package org.evenmatch.stage;

import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.Tally;
import org.evenmatch.schedule.Holdings;
import org.evenmatch.schedule.Orders;
import org.evenmatch.schedule.Result;
import org.evenmatch.schedule.Sync;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker in touch with the leader. It sends a message when an attempt has ended, or when
 * the pause after the last answer is over. A new message makes the leader let go of the one it
 * holds.
 */
final class Contact<H> implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Contact.class);
  private static final long RETRY_MILLIS = 200;

  /** Each needs a connection, and opening more would only burden a leader that is behind. */
  private static final int MAX_CALLS = 2;

  private final Holdings<H> holdings;
  private final int slots;
  private final Supplier<Map<String, Tally>> tallies;
  private final Function<Sync, Orders> leader;
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private int openCalls;
  private boolean heldBack;
  private boolean closed;

  /** The message whose answer is awaited, or zero. */
  private long awaited;

  private long nextSyncAt = System.nanoTime();

  Contact(
      Holdings<H> holdings,
      int slots,
      Supplier<Map<String, Tally>> tallies,
      Function<Sync, Orders> leader) {
    this.holdings = holdings;
    this.slots = slots;
    this.tallies = tallies;
    this.leader = leader;
  }

  void start() {
    calls.execute(this::keepInTouch);
  }

  synchronized void finish(long attempt, Result result) {
    if (!closed && holdings.finish(attempt, result)) {
      // During a pause a result can wait, if neither this worker nor the stage's end is held up.
      boolean canWait =
          awaited == 0 && result instanceof Result.Done && holdings.othersOfStage(attempt) >= slots;
      if (!canWait) {
        send();
      }
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    calls.shutdownNow();
  }

  private synchronized void keepInTouch() {
    try {
      while (!closed) {
        long pause = awaited != 0 || heldBack ? Long.MAX_VALUE / 2 : nextSyncAt - System.nanoTime();
        if (pause > 0) {
          TimeUnit.NANOSECONDS.timedWait(this, pause);
        } else {
          send();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void send() {
    heldBack = openCalls == MAX_CALLS;
    if (heldBack) {
      return;
    }
    openCalls++;
    Sync sync = holdings.sync(tallies.get());
    awaited = sync.sequence();
    calls.execute(
        () -> {
          Orders orders = Orders.none(RETRY_MILLIS);
          try {
            orders = leader.apply(sync);
          } catch (Failure e) {
            LOG.debug("no orders from the leader: {}", e.getMessage());
          } finally {
            answered(sync, orders);
          }
        });
  }

  private synchronized void answered(Sync sync, Orders orders) {
    openCalls--;
    if (awaited == sync.sequence()) {
      awaited = 0;
      nextSyncAt = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(orders.pauseMillis());
      notifyAll();
    }
    if (!closed) {
      boolean disputed = holdings.obey(orders);
      if (heldBack || disputed) {
        send();
      }
    }
  }
}
