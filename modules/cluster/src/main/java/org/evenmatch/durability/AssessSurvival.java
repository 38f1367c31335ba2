package org.evenmatch.durability;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.FileLocations;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.file.FindKeepers;

/**
 * Works out what the cluster survives. The cost follows the number of distinct sets of holders, not
 * the number of files.
 *
 * @param boots the current start of each node that is up, by id. A node's copies count once it has
 *     compared its disk with the table since that start.
 */
public record AssessSurvival(Map<String, String> boots, Cluster.Votes votes)
    implements Query<Survival> {
  private static final int TRACED_FILES = 100;

  @Override
  public Survival read(ClusterState state) {
    MemberTable members = state.members();
    FileLocations files = state.files().locations();
    List<Peer> peers =
        members.storage().stream()
            .map(it -> peer(members, it, boots.containsKey(it.id())))
            .toList();
    DurabilityPolicy policy = new DurabilityPolicy(members.tolerate(), peers);
    Set<String> live =
        boots.keySet().stream()
            .filter(node -> files.ledger(node).boot().equals(boots.get(node)))
            .collect(Collectors.toSet());
    List<String> voting =
        peers.stream()
            .filter(peer -> peer.up() && votes.caughtUp().contains(peer.member().name()))
            .map(peer -> peer.member().id())
            .toList();

    int machines = Math.min(members.tolerate(), policy.spareVoters(votes.seats(), voting));
    int zones = policy.spareVoterZones(votes.seats(), voting);
    long shortFiles = 0;
    long unreadable = 0;
    for (FileLocations.Placement placement : files.placements()) {
      List<String> holders = placement.holdersAmong(live);
      machines = Math.min(machines, holders.size() - 1);
      zones = zones <= 0 ? 0 : Math.min(zones, policy.zonesOf(holders) - 1);
      shortFiles += policy.isHealed(holders) ? 0 : placement.files();
      unreadable += placement.holdersAmong(boots.keySet()).isEmpty() ? placement.files() : 0;
    }

    // A disk that is not mounted looks like one that has lost its files, so none is called lost.
    String advice =
        peers.stream().allMatch(peer -> live.contains(peer.member().id()))
                && members.expired().isEmpty()
            ? " on no node, although none is down; look for a disk that is not mounted, or a data folder that was replaced"
            : " on no live node; start the nodes that are down";
    String unhealed =
        unreadable > 0
            ? filesAre(unreadable) + advice + keepersOfUnheld(state)
            : policy.votesLack(voting);
    if (unhealed.isEmpty() && votes.seats() > policy.voters()) {
      unhealed = "a vote is moving to another node";
    }
    if (unhealed.isEmpty() && shortFiles > 0) {
      unhealed = filesAre(shortFiles) + " short of copies";
    }
    if (unhealed.isEmpty() && !policy.liveNodesCanLoseAZone()) {
      unhealed = lostZone(members, peers);
    }
    if (unhealed.isEmpty()) {
      unhealed = policy.zonesLack();
    }
    List<String> expired = members.expired().stream().map(Member::name).sorted().toList();
    return new Survival(
        new Survival.Losses(Math.max(0, machines), Math.max(0, zones)),
        shortFiles,
        unhealed,
        expired);
  }

  private static String keepersOfUnheld(ClusterState state) {
    List<String> some =
        state
            .files()
            .locations()
            .placedOn(List.of())
            .limit(TRACED_FILES)
            .map(FileRef::name)
            .toList();
    return some.isEmpty() ? "" : new FindKeepers(some).read(state);
  }

  private static String filesAre(long count) {
    return count + (count == 1 ? " file is" : " files are");
  }

  /** No healing makes up for a zone, so its nodes are missed even after they have expired. */
  private static String lostZone(MemberTable members, List<Peer> peers) {
    List<Peer> known = new ArrayList<>(peers);
    members.expired().forEach(member -> known.add(peer(members, member, false)));
    return new DurabilityPolicy(members.tolerate(), known, _ -> true).liveNodesCanLoseAZone()
        ? "too few zones have live nodes to survive the loss of one;"
            + " start nodes there, or `cluster remove` the dead ones"
        : "";
  }

  static Peer peer(MemberTable members, Member member, boolean up) {
    return new Peer(member, "", up, /* voter= */ false, members.draining(member.id()), 0);
  }

  @Override
  public Class<Survival> answerType() {
    return Survival.class;
  }
}
