package org.evenmatch.store;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.GatewaySelector;
import org.evenmatch.metadata.Member;

/**
 * Where copies go. Storage nodes stand in a few shuffled rings, with zones interleaved, and a
 * copyset is a node with its next neighbours in one ring. So a node writes to few peers, few sets
 * of machines share a file, and a change of members moves only the sets beside it.
 */
public final class Copysets {
  /** More rings let more nodes help to heal one, and make more sets whose joint loss loses data. */
  static final int FEWEST_RINGS = 4;

  private static final int MOST_RINGS = 16;

  /** A node shares files with four others in each ring, and so with a third of all members. */
  private static final int MEMBERS_PER_RING = 12;

  /** In a larger cluster each node holds less, and must keep its peers few. */
  private static final int MOST_SETS = 4096;

  /** Sparing a larger share would crowd the others. */
  private static final int MEMBERS_PER_SPARED_ONE = 4;

  private final List<Member> members;
  private final Set<String> spared;
  private final List<Member> starts;
  private final DurabilityPolicy policy;
  private final List<List<Member>> rings = new ArrayList<>();
  private final List<Map<String, Integer>> positions = new ArrayList<>();
  private final int zones;

  public Copysets(List<Member> members) {
    this(members, Set.of());
  }

  /** The {@code spared} nodes get a copy only if no other node would do as well. */
  Copysets(List<Member> members, Set<String> spared) {
    this.members = members;
    this.spared = spared;
    policy = DurabilityPolicy.spreadingOver(members);
    Collection<List<Member>> byZone =
        members.stream().collect(Collectors.groupingBy(Member::zone)).values();
    zones = byZone.size();
    for (int number = 0; number < ringsFor(members.size()); number++) {
      List<Member> ring = ring(byZone, number);
      Map<String, Integer> position = new HashMap<>();
      for (int i = 0; i < ring.size(); i++) {
        position.put(ring.get(i).id(), i);
      }
      rings.add(ring);
      positions.add(position);
    }
    starts = rings.getFirst().stream().filter(member -> !spared.contains(member.id())).toList();
  }

  /** These copysets if the members and their roles are the same, otherwise new ones. */
  public Copysets updated(List<Cluster.Peer> all) {
    List<Cluster.Peer> peers = Cluster.Peer.storage(all);
    List<Member> current = peers.stream().map(Cluster.Peer::member).toList();
    Set<String> busy =
        current.stream()
            .map(Member::id)
            .filter(GatewaySelector.withVoters(all)::contains)
            .collect(Collectors.toSet());
    int up = (int) peers.stream().filter(Cluster.Peer::up).count();
    Set<String> toSpare = busy.size() * MEMBERS_PER_SPARED_ONE <= up ? busy : Set.of();
    return current.equals(members) && toSpare.equals(spared)
        ? this
        : new Copysets(current, toSpare);
  }

  /** The node at which a copyset starts. Consecutive numbers give the members in turn. */
  public String start(int number) {
    return starts.get(Math.floorMod(number, starts.size())).id();
  }

  /**
   * The node for one more copy: the first usable one from {@code start} on, in the zone that has
   * the fewest of the copies so far.
   *
   * @param ring any number
   * @param chosen the nodes that have the other copies
   */
  public Optional<String> next(
      String start, int ring, Collection<String> chosen, Predicate<String> usable) {
    List<Member> order = rings.get(Math.floorMod(ring, rings()));
    int from = positions.get(Math.floorMod(ring, rings())).getOrDefault(start, 0);
    String best = null;
    long lowest = Long.MAX_VALUE;
    for (int step = 0; step < order.size() && lowest > 2L * (chosen.size() / zones); step++) {
      Member member = order.get((from + step) % order.size());
      if (!chosen.contains(member.id()) && usable.test(member.id())) {
        long cost =
            2L * policy.crowding(member.id(), chosen) + (spared.contains(member.id()) ? 1 : 0);
        if (cost < lowest) {
          best = member.id();
          lowest = cost;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** The first {@code copies} nodes that {@link #next} gives, or as many as are usable. */
  List<String> copyset(String start, int ring, int copies, Predicate<String> usable) {
    List<String> chosen = new ArrayList<>();
    for (int copy = 0; copy < copies; copy++) {
      next(start, ring, chosen, usable).ifPresent(chosen::add);
    }
    return chosen;
  }

  int rings() {
    return rings.size();
  }

  private static int ringsFor(int members) {
    int wanted = Math.min(members / MEMBERS_PER_RING, MOST_SETS / Math.max(1, members));
    return Math.clamp(wanted, FEWEST_RINGS, MOST_RINGS);
  }

  int size() {
    return members.size();
  }

  boolean spares(String node) {
    return spared.contains(node);
  }

  private static List<Member> ring(Collection<List<Member>> byZone, int number) {
    record RingPosition(Member member, long hash, double angle) {}
    List<RingPosition> positions = new ArrayList<>();
    for (List<Member> zone : byZone) {
      List<RingPosition> shuffled =
          zone.stream()
              .map(
                  node ->
                      new RingPosition(
                          node, Hashing.xxh3_64(number).hashCharsToLong(node.name()), 0))
              .sorted(Comparator.comparingLong(RingPosition::hash))
              .toList();
      for (int i = 0; i < shuffled.size(); i++) {
        RingPosition position = shuffled.get(i);
        positions.add(
            new RingPosition(position.member(), position.hash(), (i + 0.5) / shuffled.size()));
      }
    }
    positions.sort(
        Comparator.comparingDouble(RingPosition::angle)
            .thenComparing(position -> position.member().zone()));
    return positions.stream().map(RingPosition::member).toList();
  }
}
