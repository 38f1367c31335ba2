package org.evenmatch.client;

import java.io.IOException;
import java.time.Duration;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Tells a slow call from a lost one. While no bytes move it asks the node, on a second connection,
 * whether it is ready, and ends the call when the node has not said yes for a while. So a call may
 * take hours, and a paused or cut-off node still costs only seconds. A node that is stopping is not
 * ready, but keeps the call: it either answers or exits soon.
 */
final class CallWatchdog implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** The node may be ready while the call's own connection is lost. That is checked this often. */
  private static final int QUIET_PERIODS = 5;

  /** A call that has moved bytes for less than this loses little by starting again. */
  private static final Duration YOUNG = PERIOD.multipliedBy(2);

  /**
   * A node takes about this long to notice that its leader is gone. A client with less time has it
   * prove that it is ready, by a read through the leader.
   */
  static final Duration NOTICE = Duration.ofSeconds(6);

  private final NodeConnection watched;
  private final Dialer dialer;
  private final Duration grace;
  private long deadline;
  private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::watch);
  private final long start = AwakeClock.nanoTime();
  private volatile long lastGood = start;
  private @Nullable NodeConnection probe;

  /** Starts to watch. A node that gives no good sign at all is left after {@code first} at most. */
  CallWatchdog(NodeConnection watched, Dialer dialer, Duration grace, Duration first) {
    this.watched = watched;
    this.dialer = dialer;
    this.grace = grace;
    deadline = start + Math.min(grace.toNanos(), first.toNanos());
    thread.start();
  }

  /** How long the node was seen to be working. */
  Duration healthyFor() {
    return Duration.ofNanos(lastGood - start);
  }

  /** The {@link AwakeClock#nanoTime} at which it last was. */
  long lastGood() {
    return lastGood;
  }

  private void watch() {
    try {
      for (int quiet = 0; ; ) {
        long transfers = watched.transfers();
        Thread.sleep(PERIOD);
        quiet = watched.transfers() == transfers ? quiet + 1 : 0;
        if (quiet % QUIET_PERIODS == QUIET_PERIODS - 1 && watched.isUnanswered()) {
          watched.abandon("the connection was lost");
          return;
        }
        String trouble = watched.transfers() == transfers ? ask() : null;
        if (trouble == null || watched.transfers() != transfers) {
          lastGood = AwakeClock.nanoTime();
          deadline = lastGood + grace.toNanos();
        } else if (AwakeClock.nanoTime() - deadline >= 0 && !Thread.interrupted()) {
          watched.abandon(trouble);
          return;
        }
      }
    } catch (InterruptedException _) {
      // The call has ended.
    } finally {
      dropProbe();
    }
  }

  /** Returns what is wrong with the node, if anything. */
  private @Nullable String ask() {
    Duration limit = Duration.ofNanos(Math.max(deadline - AwakeClock.nanoTime(), PERIOD.toNanos()));
    String silence = "the node stopped answering";
    try {
      if (probe == null) {
        probe = new NodeConnection(watched.address());
        probe.open(dialer.tls(), limit);
      }
      probe.limitReads(limit);
      String trouble = get(probe, "/ready");
      if (trouble == null && grace.compareTo(NOTICE) < 0) {
        silence = "the node gets no answer from the leader";
        trouble = get(probe, "/v1/position");
      }
      return trouble;
    } catch (IOException | Failure _) {
      dropProbe();
      return silence;
    }
  }

  private @Nullable String get(NodeConnection connection, String path) throws IOException {
    ApiResponse response = dialer.exchange(connection, ApiCall.forward(path, null));
    boolean finishing = connection.isStopping() && grace.compareTo(NOTICE) >= 0;
    if (response.status() != 200 && !finishing) {
      if (healthyFor().compareTo(YOUNG) < 0 && dialer.hasBetter()) {
        deadline = AwakeClock.nanoTime();
      }
      return response.failure().getMessage();
    }
    response.body().readAllBytes();
    return null;
  }

  private void dropProbe() {
    if (probe != null) {
      probe.close();
      probe = null;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
