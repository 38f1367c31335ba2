package org.evenmatch.consensus;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.membership.Cluster.Peer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which machines should vote. It changes one at a time, which {@link RecoveryQuorum} relies
 * on.
 */
final class VoterSelector {
  /** A node to add, and the name of the voter whose place it takes, if any. */
  record Change(@Nullable String drop, Peer add) {}

  private final List<String> voters;
  private final List<Peer> peers;
  private final Map<String, String> ids = new HashMap<>();
  private final DurabilityPolicy policy;

  /** Takes the voters' names and all members. */
  VoterSelector(List<String> voters, List<Peer> peers) {
    this.voters = voters;
    this.peers = Peer.storage(peers);
    this.peers.forEach(peer -> ids.put(peer.member().name(), peer.member().id()));
    policy = DurabilityPolicy.spreadingOver(this.peers.stream().map(Peer::member).toList());
  }

  /**
   * Adds a voter if there are too few, or else replaces an unfit one, or else evens out the zones.
   *
   * @param unfit voters to replace, and other nodes to choose only if voters would be missing
   * @param resting nodes not to choose even then
   * @param leader is not moved only to even out the zones
   */
  Optional<Change> next(int wanted, Set<String> unfit, Set<String> resting, String leader) {
    if (voters.size() < wanted) {
      return spare(unfit, null).or(() -> spare(resting, null)).map(peer -> new Change(null, peer));
    }
    for (String voter : voters) {
      if (unfit.contains(voter)) {
        return spare(unfit, voter).map(peer -> new Change(voter, peer));
      }
    }

    return voters.stream()
        .filter(voter -> !voter.equals(leader))
        .max(Comparator.comparingLong(voter -> crowd(voter, null)))
        .flatMap(
            voter ->
                spare(unfit, voter)
                    .filter(peer -> crowd(peer.member().name(), voter) < crowd(voter, voter))
                    .map(peer -> new Change(voter, peer)));
  }

  /**
   * The voter to drop if there are too many. It is never the leader.
   *
   * @param active the voters that answer under their Raft ids
   */
  String surplus(Set<String> unfit, List<String> active, String leader) {
    return voters.stream()
        .filter(voter -> !voter.equals(leader))
        .max(
            Comparator.comparing((String voter) -> !active.contains(voter))
                .thenComparing(unfit::contains)
                .thenComparingLong(voter -> crowd(voter, null)))
        .orElseThrow();
  }

  /** The node in the zone with the fewest voters, and there the one with the most free disk. */
  private Optional<Peer> spare(Set<String> unfit, @Nullable String leaving) {
    return peers.stream()
        .filter(peer -> peer.up() && !peer.draining())
        .filter(peer -> !voters.contains(peer.member().name()))
        .filter(peer -> !unfit.contains(peer.member().name()))
        .min(
            Comparator.comparingLong((Peer peer) -> crowd(peer.member().name(), leaving))
                .thenComparingLong(peer -> -peer.freeBytes()));
  }

  private long crowd(String name, @Nullable String leaving) {
    return policy.crowding(
        id(name), voters.stream().filter(voter -> !voter.equals(leaving)).map(this::id).toList());
  }

  private String id(String name) {
    return ids.getOrDefault(name, name);
  }
}
