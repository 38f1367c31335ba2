package org.evenmatch.consensus;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Supervisor;
import org.evenmatch.membership.Threads;

/**
 * The stop of a node's last Raft server. Until that has succeeded, the server may still write to
 * its log, acknowledge entries or hold the port, so the node ends if that lasts. One thread uses
 * this at a time.
 */
final class ServerStop {
  private static final Duration WAIT = Duration.ofSeconds(20);

  private final String node;
  private Runnable close = () -> {};
  private volatile Future<?> attempt = CompletableFuture.completedFuture(true);

  ServerStop(String node) {
    this.node = node;
  }

  /** Throws NOT_NOW if the stop fails or takes long. It then goes on, or is tried again. */
  void begin(Runnable closeServer) {
    Supervisor.Watch watch = Supervisor.watch("the stop of the Raft server of " + node);
    close =
        () -> {
          closeServer.run();
          watch.close();
        };
    tryToClose();
  }

  /** Any thread may ask. */
  boolean hasFailed() {
    return attempt.state() == Future.State.FAILED;
  }

  private void tryToClose() {
    // Virtual threads queue up behind the calls of a large cluster.
    attempt =
        CompletableFuture.runAsync(close, Thread.ofPlatform().daemon().name("raft-stop")::start);
    Threads.await(attempt, WAIT);
    judge();
  }

  /** Throws NOT_NOW unless the server has stopped. */
  void requireDone() {
    if (hasFailed()) {
      tryToClose();
    } else {
      judge();
    }
  }

  private void judge() {
    if (!attempt.isDone()) {
      throw Failure.notNow("the Raft server of %s is still stopping".formatted(node));
    }
    if (hasFailed()) {
      throw Failure.notNow(
          "the Raft server of %s failed to stop: %s".formatted(node, attempt.exceptionNow()));
    }
    // It refers to the server.
    close = () -> {};
  }
}
