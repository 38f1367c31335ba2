package org.evenmatch.durability;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.DurabilityRule;
import org.evenmatch.metadata.Member;

/**
 * The rules for copies and votes. Placing, confirming, healing, balancing, expiry and the status
 * all ask this class, each with its own view of the members. Nodes are named by their ids.
 *
 * <p>A file has two bars to clear. It is <i>durable</i>, and may be confirmed, once it survives the
 * losses that the cluster promises to survive. It is <i>healed</i> once its copies are also in as
 * many zones as the live nodes allow. So writes go on while one of three zones is down, and their
 * files reach that zone when it is back.
 */
public final class DurabilityPolicy {
  private final int tolerate;
  private final Map<String, String> zones = new HashMap<>();
  private final Map<String, Integer> membersByZone = new HashMap<>();
  private final Map<String, Integer> liveByZone = new HashMap<>();
  private final DurabilityRule rule;

  /** The policy of a cluster that is to survive the loss of {@code tolerate} machines. */
  public DurabilityPolicy(int tolerate, List<Peer> peers) {
    this(tolerate, peers, Peer::up);
  }

  /** The same, where only the {@code live} members could take a copy now. */
  public DurabilityPolicy(int tolerate, List<Peer> peers, Predicate<Peer> live) {
    this.tolerate = tolerate;
    for (Peer peer : Peer.storage(peers)) {
      Member member = peer.member();
      zones.put(member.id(), member.zone());
      if (!peer.draining()) {
        membersByZone.merge(member.zone(), 1, Integer::sum);
        if (live.test(peer)) {
          liveByZone.merge(member.zone(), 1, Integer::sum);
        }
      }
    }
    rule =
        new DurabilityRule(tolerate, zones, DurabilityRule.needsTwoZones(tolerate, membersByZone));
  }

  /** A policy that only tells which of these nodes, of either role, crowd each other. */
  public static DurabilityPolicy spreadingOver(Collection<Member> nodes) {
    DurabilityPolicy policy = new DurabilityPolicy(0, List.of());
    nodes.forEach(node -> policy.zones.put(node.id(), node.zone()));
    return policy;
  }

  public int copies() {
    return tolerate + 1;
  }

  /** Whether a durable file needs copies in two zones. */
  public boolean promisesZone() {
    return rule.promisesZone();
  }

  public int voters() {
    return 2 * tolerate + 1;
  }

  /** A node's zone. Nodes without one, and strangers, share the empty name. */
  public String zone(String node) {
    return zones.getOrDefault(node, "");
  }

  /** The number of zones whose members take files, whether they are up or down. */
  public int zones() {
    return membersByZone.size();
  }

  /** The number of zones that some nodes are in. */
  public int zonesOf(Collection<String> nodes) {
    List<String> seen = new ArrayList<>(nodes.size());
    for (String node : nodes) {
      String zone = zone(node);
      if (!seen.contains(zone)) {
        seen.add(zone);
      }
    }
    return seen.size();
  }

  /**
   * How many of the others share a node's zone. A new copy or vote goes where this is lowest, and a
   * spare one is taken from where it is highest.
   */
  public int crowding(String node, Collection<String> others) {
    String zone = zone(node);
    int count = 0;
    for (String other : others) {
      count += !other.equals(node) && zone(other).equals(zone) ? 1 : 0;
    }
    return count;
  }

  /** Whether a file on these nodes may be confirmed. */
  public boolean isDurable(Collection<String> holders) {
    return rule.isDurable(holders);
  }

  /** Whether a copy on one more node brings a file closer to being durable. */
  public boolean helps(String node, Collection<String> holders) {
    return !needsAnotherZone(holders) || crowding(node, holders) == 0;
  }

  /** Whether a file's next copy is its last chance of a second zone, and it must have one. */
  public boolean needsAnotherZone(Collection<String> holders) {
    return promisesZone() && holders.size() >= tolerate && zonesOf(holders) == 1;
  }

  /** Whether a file on these live nodes has all its copies, in as many zones as it could. */
  public boolean isHealed(Collection<String> holders) {
    int wanted = Math.min(copies(), liveByZone.size());
    return holders.size() >= copies() && (wanted < 2 || zonesOf(holders) >= wanted);
  }

  /** Whether one holder's copy can go to another node, and leave the file in as many zones. */
  public boolean allowsMove(Collection<String> holders, String from, String to) {
    return !holders.contains(to)
        && (zone(from).equals(zone(to))
            || crowding(from, holders) > 0
            || crowding(to, holders) == 0);
  }

  /**
   * The copies that must stay if a holder gives up its own: as many as a file needs, in as many
   * zones as before. There are none if the others do not suffice.
   */
  public List<String> successors(String holder, List<String> others) {
    List<String> staying = new ArrayList<>(others);
    while (staying.size() > copies()) {
      staying.remove(spares(staying).getLast());
    }
    int before = zonesOf(others) + (crowding(holder, others) == 0 ? 1 : 0);
    return staying.size() == copies() && zonesOf(staying) >= Math.min(copies(), before)
        ? staying
        : List.of();
  }

  /** The holders in the most crowded zones, in their order. Any one's copy is needed least. */
  public List<String> spares(List<String> holders) {
    int most = holders.stream().mapToInt(node -> crowding(node, holders)).max().orElse(0);
    return holders.stream().filter(node -> crowding(node, holders) == most).toList();
  }

  /**
   * The part of all stored bytes that each node of a zone should hold, by zone. The parts are as
   * equal as healed files allow: each of three zones holds one copy, however few nodes it has.
   *
   * @param nodes those that share the files
   */
  public Map<String, Double> shares(Collection<String> nodes) {
    Map<String, Integer> sizes = byZone(nodes);
    boolean fewZones = sizes.size() < copies();
    Comparator<Map.Entry<String, Integer>> bySize = Map.Entry.comparingByValue();
    Map<String, Double> shares = new HashMap<>();
    double copiesLeft = Math.min(copies(), nodes.size());
    int nodesLeft = nodes.size();
    // With few zones each has a copy at least, and otherwise at most. Those at that bound go first.
    for (var zone :
        sizes.entrySet().stream().sorted(fewZones ? bySize : bySize.reversed()).toList()) {
      double even = copiesLeft * zone.getValue() / nodesLeft;
      double held = fewZones ? Math.max(even, 1) : Math.min(even, 1);
      shares.put(zone.getKey(), held / zone.getValue());
      copiesLeft -= held;
      nodesLeft -= zone.getValue();
    }
    return shares;
  }

  /** How many of the voters that have caught up can go, out of so many seats. */
  int spareVoters(int seats, Collection<String> caughtUp) {
    return caughtUp.size() - (Math.max(seats, voters()) / 2 + 1);
  }

  /** How many zones can go, whichever they are, and leave a majority that has caught up. */
  int spareVoterZones(int seats, Collection<String> caughtUp) {
    int spare = spareVoters(seats, caughtUp);
    int lost = 0;
    for (int votes : byZone(caughtUp).values().stream().sorted().toList().reversed()) {
      spare -= votes;
      lost += spare >= 0 ? 1 : 0;
    }
    return lost;
  }

  /** Whether the live nodes could hold the votes so that no zone has a majority. */
  boolean liveNodesCanLoseAZone() {
    return DurabilityRule.canLoseAZone(tolerate, liveByZone);
  }

  /** Why three or more zones cannot lose one even with all members up, or else empty. */
  public String zonesLack() {
    return !promisesZone() || DurabilityRule.canLoseAZone(tolerate, membersByZone)
        ? ""
        : "the zones are too uneven to survive the loss of one; add nodes to the small zones, until %d votes fit with at most %d in a zone"
            .formatted(voters(), tolerate);
  }

  /** What keeps the voters that have caught up from being healed, or empty if nothing does. */
  public String votesLack(Collection<String> caughtUp) {
    if (caughtUp.size() < voters()) {
      return caughtUp.size() + " of " + voters() + " voters are up to date";
    }
    return liveNodesCanLoseAZone() && spareVoterZones(caughtUp.size(), caughtUp) == 0
        ? "one zone still has too many of the voters"
        : "";
  }

  private Map<String, Integer> byZone(Collection<String> nodes) {
    Map<String, Integer> sizes = new HashMap<>();
    nodes.forEach(node -> sizes.merge(zone(node), 1, Integer::sum));
    return sizes;
  }
}
