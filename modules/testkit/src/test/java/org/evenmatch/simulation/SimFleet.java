package org.evenmatch.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evenmatch.durability.AssessSurvival;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.durability.ExpireMembers;
import org.evenmatch.durability.Survival;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.FileLocations;
import org.evenmatch.metadata.file.ChangeCopies;
import org.evenmatch.metadata.member.AdmitMember;

/** Zones and expiry: who is a member, what the status says, and what no entry may take away. */
final class SimFleet {
  private final World world;
  private final Map<String, String> zones = new HashMap<>();
  private final Map<String, List<String>> holdersBefore = new TreeMap<>();

  SimFleet(World world) {
    this.world = world;
  }

  /** The members as leaders see them. */
  List<Cluster.Peer> peers() {
    return world.nodes.values().stream().filter(this::isMember).map(SimNode::peer).toList();
  }

  DurabilityPolicy policy() {
    return new DurabilityPolicy(World.COPIES - 1, peers());
  }

  /** Stands in for a process's heartbeats, with which it joins again after an expiry. */
  void keepJoined(SimNode node) {
    zones.put(node.id, node.zone);
    node.process.repeat(
        World.SECOND,
        () -> {
          if (!isMember(node)) {
            world.count("rejoin");
            world.send(() -> world.log.apply(new AdmitMember(node.member())));
          }
          return true;
        });
  }

  /** A leader with no patience at all, so that false suspicions expire members too. */
  void expire(List<Cluster.Peer> peers) {
    ExpireMembers command = ExpireMembers.of(world.log.state, peers, _ -> true);
    if (!command.dead().isEmpty()) {
      world.send(() -> world.log.apply(command));
    }
  }

  /** The real status. The log has no voters, so they are taken to be in the best places. */
  Survival status() {
    List<SimNode> up =
        new ArrayList<>(
            world.nodes.values().stream().filter(node -> node.awake() && isMember(node)).toList());
    Map<String, String> boots = new HashMap<>();
    up.forEach(node -> boots.put(node.id, node.boot));
    DurabilityPolicy policy = policy();
    Map<String, String> voters = new HashMap<>();
    while (voters.size() < policy.voters() && !up.isEmpty()) {
      up.sort(Comparator.comparingInt(node -> policy.crowding(node.id, voters.keySet())));
      SimNode voter = up.removeFirst();
      voters.put(voter.id, voter.name);
    }
    Cluster.Votes votes = new Cluster.Votes(policy.voters(), List.copyOf(voters.values()));
    return new AssessSurvival(boots, votes).read(world.log.state);
  }

  void before(Command<?> command) {
    List<String> losers =
        switch (command) {
          case ExpireMembers expiry -> expiry.dead();
          case ChangeCopies change when !change.surplus().isEmpty() -> List.of(change.node());
          default -> List.of();
        };
    FileLocations files = world.log.state.files().locations();
    holdersBefore.clear();
    losers.forEach(id -> files.heldBy(id).forEach(it -> holdersBefore.put(it, files.holders(it))));
  }

  void after(Object answer) {
    boolean expiry = answer instanceof ExpireMembers.Expired;
    holdersBefore.forEach(
        (name, before) -> {
          List<String> now = world.log.state.files().holders(name);
          if (!expiry) {
            Invariants.require(zonesOf(now) == zonesOf(before), "TrimmingKeepsZones", name);
          } else if (!now.equals(before)) {
            world.count("expired copy");
            Invariants.require(now.size() >= World.COPIES, "ExpiryLeavesEnough", name);
          }
        });
  }

  /** What has yet to happen once the faults have stopped, or null. */
  String unsettled() {
    if (!world.nodes.values().stream().allMatch(this::isMember)) {
      return "a node has not joined again";
    }
    Survival status = status();
    boolean whole = status.healed() && status.losses().equals(new Survival.Losses(2, 1));
    return whole ? null : status.toString();
  }

  private long zonesOf(List<String> nodes) {
    return nodes.stream().map(zones::get).distinct().count();
  }

  private boolean isMember(SimNode node) {
    return world.log.state.members().contains(node.id);
  }
}
