package org.evenmatch.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.evenmatch.metadata.member.ForgetComputeNodes;

/** The leader's duty of forgetting compute nodes that are dead or were removed. */
public final class ComputeNodeExpiry {
  /** Forgetting a node that still runs is safe, and costs it one more admission. */
  static final Duration DOWN_FOR = Duration.ofSeconds(10);

  /** A removed node must have heard of its removal by then, or it joins again. */
  static final Duration REMOVED_FOR = Duration.ofMinutes(1);

  public static final Duration GAP = Duration.ofSeconds(2);

  private final Leadership leadership;
  private final Supplier<List<Cluster.Peer>> peers;
  private final BiPredicate<String, Duration> silent;
  private final Map<String, Long> absentSince = new HashMap<>();

  /** The duty for one term. {@code silent} tells whether a node has sent no heartbeat so long. */
  public ComputeNodeExpiry(
      Leadership leadership,
      Supplier<List<Cluster.Peer>> peers,
      BiPredicate<String, Duration> silent) {
    this.leadership = leadership;
    this.peers = peers;
    this.silent = silent;
  }

  /** Forgets all nodes that are due in one entry. */
  public void step(long now) {
    Set<String> removed = Set.copyOf(leadership.read(state -> state.members().dismissed()));
    Set<String> absent = new HashSet<>(removed);
    peers.get().stream()
        .filter(peer -> !peer.member().stores() && !peer.up())
        .forEach(peer -> absent.add(peer.member().id()));
    absentSince.keySet().retainAll(absent);
    absent.forEach(id -> absentSince.putIfAbsent(id, now));

    List<String> due =
        absentSince.entrySet().stream()
            .filter(node -> isDue(node.getKey(), removed, now - node.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    if (!due.isEmpty()) {
      Threads.get(leadership.propose(new ForgetComputeNodes(due)));
      due.forEach(absentSince::remove);
    }
  }

  /**
   * A node that is down for its links or its disk still sends heartbeats. If it were forgotten, it
   * would join at once and count as up, and so hold up jobs again and again.
   */
  private boolean isDue(String id, Set<String> removed, long absentNanos) {
    return removed.contains(id)
        ? absentNanos >= REMOVED_FOR.toNanos()
        : absentNanos >= DOWN_FOR.toNanos() && silent.test(id, DOWN_FOR);
  }
}
