package org.evenmatch.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.cluster.Cluster.Peer;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/**
 * Keeps a connection open to every live member. Otherwise the first job of a night would open them
 * all at once, a million in a cluster of a thousand. Where there are gateways, the voters stay out:
 * they run no tasks, and need their cores most when all nodes have just joined.
 */
public final class Mesh implements AutoCloseable {
  static final Operation<Rpc.Nothing, Rpc.Nothing> GREET =
      new Operation<>("mesh.greet.1", Rpc.Nothing.class, Rpc.Nothing.class);

  /** Under half of the time after which an unused connection is closed. */
  private static final Duration REFRESH = Duration.ofMinutes(4);

  private static final Duration RETRY = Duration.ofSeconds(10);
  private static final Duration ROUND = Duration.ofSeconds(1);

  /** Opening connections at this pace takes about a seventh of a core. */
  private static final Duration GAP = Duration.ofMillis(25);

  private static final int AT_ONCE = 16;

  private final String self;
  private final Rpc rpc;
  private final Supplier<List<Peer>> peers;
  private final Semaphore room = new Semaphore(AT_ONCE);

  /** By boot, when a peer should next be called. */
  private final Map<String, Long> dueAt = new ConcurrentHashMap<>();

  private final Thread thread;

  public Mesh(String self, Rpc rpc, Supplier<List<Peer>> peers) {
    this.self = self;
    this.rpc = rpc;
    this.peers = peers;
    rpc.serve(GREET, nothing -> nothing);
    thread = Threads.repeat("mesh", ROUND, this::round);
  }

  private void round() {
    long now = System.nanoTime();
    dueAt.values().removeIf(due -> due - now < 0);
    List<Peer> due = new ArrayList<>(peers.get());
    if (!Gateways.among(due).isEmpty()) {
      if (due.stream().anyMatch(peer -> peer.voter() && peer.member().id().equals(self))) {
        return;
      }
      due.removeIf(Peer::voter);
    }
    due.removeIf(peer -> !peer.up() || dueAt.containsKey(peer.boot()));
    Collections.shuffle(due);
    for (Peer peer : due) {
      Waits.acquire(room, 1);
      dueAt.put(peer.boot(), System.nanoTime() + REFRESH.toNanos());
      Thread.ofVirtual().start(() -> greet(peer));
      Threads.sleep(GAP);
    }
  }

  private void greet(Peer peer) {
    try {
      rpc.call(peer.member().address(), GREET, new Rpc.Nothing(), RETRY);
    } catch (Failure e) {
      dueAt.put(peer.boot(), System.nanoTime() + RETRY.toNanos());
    } finally {
      room.release();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
