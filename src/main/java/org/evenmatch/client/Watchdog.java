package org.evenmatch.client;

import java.io.IOException;
import java.time.Duration;
import javax.net.ssl.SSLSocketFactory;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Tells a slow call from a lost one. While no bytes move it asks the node, on a second connection,
 * whether it is ready, and ends the call when the node has not said yes for a while. So a call may
 * take hours, and a paused or cut-off node still costs only seconds.
 */
final class Watchdog implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final Link watched;
  private final SSLSocketFactory tls;
  private final Duration grace;
  private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::watch);
  private final long start = System.nanoTime();
  private volatile long lastGood = start;
  private @Nullable Link probe;

  Watchdog(Link watched, SSLSocketFactory tls, Duration grace) {
    this.watched = watched;
    this.tls = tls;
    this.grace = grace;
    thread.start();
  }

  /** How long the node was seen to be working. */
  Duration healthyFor() {
    return Duration.ofNanos(lastGood - start);
  }

  private void watch() {
    try {
      while (true) {
        long transfers = watched.transfers();
        Thread.sleep(PERIOD);
        String trouble = watched.transfers() == transfers ? ask() : null;
        if (trouble == null || watched.transfers() != transfers) {
          lastGood = System.nanoTime();
        } else if (System.nanoTime() - lastGood > grace.toNanos() && !Thread.interrupted()) {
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
    try {
      if (probe == null) {
        probe = new Link(watched.address());
        probe.open(tls, grace);
      }
      Answer answer = probe.exchange(Call.forward("/ready", null));
      if (answer.status() != 200) {
        return answer.failure().getMessage();
      }
      answer.body().readAllBytes();
      return null;
    } catch (IOException | Failure _) {
      dropProbe();
      return "the node stopped answering";
    }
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
