package org.evenmatch.consensus;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Threads;

/**
 * The stop of a node's last Raft server. Until that has succeeded, the server may still write to
 * its log, acknowledge entries or hold the port. One thread uses this at a time.
 */
final class ServerStop {
  private static final Duration WAIT = Duration.ofSeconds(20);

  private final String node;
  private Runnable close = () -> {};
  private Future<?> attempt = CompletableFuture.completedFuture(true);

  ServerStop(String node) {
    this.node = node;
  }

  /** Throws NOT_NOW if the stop fails or takes long. It then goes on, or is tried again. */
  void begin(Runnable closeServer) {
    close = closeServer;
    // Virtual threads queue up behind the calls of a large cluster.
    attempt =
        CompletableFuture.runAsync(close, Thread.ofPlatform().daemon().name("raft-stop")::start);
    Threads.await(attempt, WAIT);
    judge();
  }

  /** Throws NOT_NOW unless the server has stopped. */
  void requireDone() {
    if (attempt.state() == Future.State.FAILED) {
      begin(close);
    } else {
      judge();
    }
  }

  private void judge() {
    if (!attempt.isDone()) {
      throw Failure.notNow(
          "the Raft server of %s is still stopping; restart the node if that lasts"
              .formatted(node));
    }
    if (attempt.state() == Future.State.FAILED) {
      throw Failure.notNow(
          "the Raft server of %s failed to stop: %s; restart the node if that lasts"
              .formatted(node, attempt.exceptionNow()));
    }
    // It refers to the server.
    close = () -> {};
  }
}
