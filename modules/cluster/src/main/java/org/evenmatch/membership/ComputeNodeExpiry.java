package org.evenmatch.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.metadata.ForgetComputeNodes;

/** The leader's duty of forgetting compute nodes that are down or were removed. */
public final class ComputeNodeExpiry {
  /** Forgetting a node that still runs is safe, and costs it one more admission. */
  static final Duration DOWN_FOR = Duration.ofSeconds(10);

  /** A removed node must have heard of its removal by then, or it joins again. */
  static final Duration REMOVED_FOR = Duration.ofMinutes(1);

  private static final Duration PERIOD = Duration.ofSeconds(2);

  private final Cluster cluster;
  private final Leadership leadership;
  private final Map<String, Long> absentSince = new HashMap<>();

  ComputeNodeExpiry(Cluster cluster, Leadership leadership) {
    this.cluster = cluster;
    this.leadership = leadership;
  }

  /** Has this node do the duty whenever it leads. */
  public static void start(Cluster cluster) {
    cluster.whileLeading(
        "compute-nodes",
        term -> {
          ComputeNodeExpiry expiry = new ComputeNodeExpiry(cluster, term);
          Retry.repeat("forgetting compute nodes", PERIOD, () -> expiry.step(System.nanoTime()));
        });
  }

  void step(long now) {
    Set<String> removed = Set.copyOf(leadership.read(state -> state.members().dismissed()));
    Set<String> absent = new HashSet<>(removed);
    cluster.peers().stream()
        .filter(peer -> !peer.member().stores() && !peer.up() && peer.diskFault() == null)
        .forEach(peer -> absent.add(peer.member().id()));
    absentSince.keySet().retainAll(absent);
    absent.forEach(id -> absentSince.putIfAbsent(id, now));

    List<String> due =
        absentSince.entrySet().stream()
            .filter(
                node ->
                    now - node.getValue()
                        >= (removed.contains(node.getKey()) ? REMOVED_FOR : DOWN_FOR).toNanos())
            .map(Map.Entry::getKey)
            .toList();
    if (!due.isEmpty()) {
      Threads.get(leadership.propose(new ForgetComputeNodes(due)));
      due.forEach(absentSince::remove);
    }
  }
}
