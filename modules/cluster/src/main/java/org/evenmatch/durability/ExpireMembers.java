package org.evenmatch.durability;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.FileLocations;
import org.evenmatch.metadata.MemberTable;

/**
 * Stops counting the dead storage nodes whose files are all healed without them. Answers with the
 * ids of those nodes.
 *
 * <p>Expiry deletes nothing and changes no vote. A node that was wrongly taken for dead joins again
 * under its id, and its audit claims its copies. So a late or doubled command costs only time.
 *
 * @param dead the ids of the nodes to expire
 * @param absent the ids of all storage nodes whose copies do not count now
 */
public record ExpireMembers(List<String> dead, List<String> absent)
    implements Command<ExpireMembers.Expired> {
  /** The ids of the members that have expired. */
  public record Expired(List<String> ids) {}

  /** The command for the members that are down, have long been {@code silent} and do not vote. */
  public static ExpireMembers of(ClusterState state, List<Peer> peers, Predicate<String> silent) {
    FileLocations files = state.files().locations();
    List<Peer> absent =
        Peer.storage(peers).stream()
            .filter(it -> !it.up() || !files.ledger(it.member().id()).boot().equals(it.boot()))
            .toList();
    return new ExpireMembers(
        absent.stream()
            .filter(peer -> !peer.up() && !peer.voter())
            .map(peer -> peer.member().id())
            .filter(silent)
            .toList(),
        absent.stream().map(peer -> peer.member().id()).toList());
  }

  /** The members that would expire in this state. */
  public List<String> due(ClusterState state) {
    MemberTable members = state.members();
    FileLocations files = state.files().locations();
    Set<String> away = new HashSet<>(absent);
    away.addAll(dead);
    List<Peer> peers =
        members.storage().stream()
            .map(member -> AssessSurvival.peer(members, member, !away.contains(member.id())))
            .toList();
    DurabilityPolicy policy = new DurabilityPolicy(members.tolerate(), peers);
    Set<String> staying =
        peers.stream()
            .filter(peer -> peer.up() && !peer.draining())
            .map(peer -> peer.member().id())
            .collect(Collectors.toSet());
    Set<String> needed = new HashSet<>();
    for (FileLocations.Placement placement : files.placements()) {
      if (!policy.isHealed(placement.holdersAmong(staying))) {
        needed.addAll(placement.holders());
      }
    }
    return dead.stream().filter(id -> members.contains(id) && !needed.contains(id)).toList();
  }

  @Override
  public Expired apply(ClusterState state) {
    List<String> due = due(state);
    due.forEach(id -> state.files().locations().expire(id, state.members()));
    return new Expired(due);
  }

  @Override
  public Class<Expired> answerType() {
    return Expired.class;
  }
}
