package org.evenmatch.api;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.membership.Cluster;

/**
 * The live storage nodes that follow this node in the list, so that clients spread out. Every
 * answer names them, so they are worked out only when the members change.
 */
final class OtherNodes implements Supplier<List<String>> {
  private static final int NAMED = 5;

  private record Known(List<Cluster.Peer> peers, List<String> addresses) {}

  private final Supplier<Cluster> cluster;
  private volatile Known known = new Known(List.of(), List.of());

  OtherNodes(Supplier<Cluster> cluster) {
    this.cluster = cluster;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The list stays the same object until something changes.
  public List<String> get() {
    List<Cluster.Peer> peers = cluster.get().peers();
    Known now = known;
    if (now.peers() != peers) {
      now =
          new Known(peers, after(cluster.get().self().member().id(), Cluster.Peer.storage(peers)));
      known = now;
    }
    return now.addresses();
  }

  private static List<String> after(String self, List<Cluster.Peer> peers) {
    Predicate<Cluster.Peer> other = peer -> !peer.member().id().equals(self);
    return Stream.concat(peers.stream().dropWhile(other), peers.stream().takeWhile(other))
        .filter(peer -> peer.up() && !peer.draining() && !peer.avoided() && other.test(peer))
        .limit(NAMED)
        .map(peer -> peer.member().address())
        .toList();
  }
}
