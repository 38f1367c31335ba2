package org.evenmatch.node;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.evenmatch.consensus.LiveCluster;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does on SIGTERM or SIGINT. It only spares the cluster time: a node may be killed at
 * any step, and goes on to the next when one takes too long.
 */
final class Shutdown implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Shutdown.class);

  // Each counts from the signal.
  private static final Duration LEAD_LIMIT = Duration.ofSeconds(8);
  private static final Duration WORK_LIMIT = Duration.ofSeconds(12);
  private static final Duration REQUEST_LIMIT = Duration.ofSeconds(20);
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(23);

  /** The time for news to reach the other nodes. */
  private static final Duration NEWS = Duration.ofSeconds(1);

  /** Without a leader for so long, this node looks whether one can still be elected. */
  private static final Duration LEADERLESS = Duration.ofSeconds(3);

  private static final Duration POLL = Duration.ofMillis(10);

  private final Thread hook = new Thread(this::stop, "shutdown");
  private volatile Runnable steps = () -> {};

  /** From now on, the signal ends the process with exit code 0. */
  Shutdown() {
    Runtime.getRuntime().addShutdownHook(hook);
  }

  /** From now on, the node has something to hand over. */
  void serving(Node node, LiveCluster cluster) {
    steps = () -> handOver(node, cluster);
  }

  private void stop() {
    try {
      Thread.ofPlatform().name("hand-over").start(steps).join(EXIT_LIMIT);
    } catch (InterruptedException _) {
      // The process ends all the same.
    } finally {
      NodeLog.drain();
      Runtime.getRuntime().halt(0);
    }
  }

  private static void handOver(Node node, LiveCluster cluster) {
    LOG.info("this node is asked to stop");
    long start = System.nanoTime();
    node.announceStop();
    cluster.leave();
    await(start, NEWS, () -> cluster.self().departure().leaving() || cluster.leader().isEmpty());
    await(start, LEAD_LIMIT, () -> !cluster.awaitsSuccessor());
    Future<?> requests = node.finishRequests();
    await(start, WORK_LIMIT, () -> node.holdsNoWork() || !othersGoOn(cluster));
    finish(requests, start, () -> cluster.leader().isPresent(), cluster::mostVotersAnswer);

    cluster.signOff();
    await(
        System.nanoTime(),
        NEWS,
        () ->
            cluster.peer(cluster.self().member().id()).filter(Cluster.Peer::up).isEmpty()
                || !othersGoOn(cluster));
    LOG.info("this node has stopped");
  }

  /** Waits for the requests, unless the whole cluster is stopping. A slow election is no sign. */
  static void finish(
      Future<?> requests, long start, BooleanSupplier led, BooleanSupplier electable) {
    long ledAt = System.nanoTime();
    while (!Threads.await(requests, POLL) && !Threads.passed(REQUEST_LIMIT, start)) {
      boolean overdue = Threads.passed(LEADERLESS, ledAt);
      if (led.getAsBoolean() || (overdue && electable.getAsBoolean())) {
        ledAt = System.nanoTime();
      } else if (overdue) {
        return;
      }
    }
  }

  private static boolean othersGoOn(Cluster cluster) {
    String self = cluster.self().member().id();
    return cluster.peers().stream()
        .anyMatch(
            peer ->
                peer.voter()
                    && peer.up()
                    && !peer.departure().leaving()
                    && !peer.member().id().equals(self));
  }

  private static void await(long start, Duration limit, BooleanSupplier done) {
    while (!done.getAsBoolean() && !Threads.passed(limit, start)) {
      Threads.sleep(POLL);
    }
  }

  /** Lets the process end for another reason, and with that reason's exit code. */
  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The signal came first.
    }
  }
}
