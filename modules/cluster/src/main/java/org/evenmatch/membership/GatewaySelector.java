package org.evenmatch.membership;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.membership.Cluster.Peer;

/**
 * Which members of a large cluster pass the others' calls on to the leader. Every node works that
 * out from its view. Any node can do it, so nodes with different views do no harm.
 */
public final class GatewaySelector {
  /**
   * The system property that fixes their number. Gateways cut the leader's packets thirteenfold. It
   * is unset because they take no tasks and add about 60 ms to a call, which pays only in large
   * clusters. Set it where a smaller cluster's leader is overloaded. See journal/gateways.md.
   */
  public static final String COUNT = "evenmatch.gateways";

  /** A node tries this many, so it gets through when any two machines are lost. */
  static final int CHOICES = 3;

  private static final int FROM_MEMBERS = 200;
  private static final int MEMBERS_EACH = 100;

  /**
   * Small runs use the first members, and a gateway would delay each of their stages. So this many
   * call the leader directly. A round that touches a few giants takes about 60 threads.
   */
  private static final int DIRECT = 80;

  private GatewaySelector() {}

  /**
   * The size by which nodes get special duties. Members that are down count only while they are
   * few, so that a restart changes nobody's duty and a mass loss does.
   */
  public static int clusterSize(List<Peer> peers) {
    int live = (int) peers.stream().filter(Peer::up).count();
    return Math.min(peers.size(), live + live / 10);
  }

  /** The gateways. Voters are left out, so that the log never competes with this traffic. */
  public static List<Peer> among(List<Peer> peers) {
    int size = clusterSize(peers);
    int usual = size < FROM_MEMBERS ? 0 : Math.max(CHOICES, size / MEMBERS_EACH);
    List<Peer> fit = peers.stream().filter(p -> p.up() && !p.voter() && !p.draining()).toList();
    return first(Integer.getInteger(COUNT, usual), fit, "");
  }

  /** The ids of the gateways and voters, if there are gateways. The leader needs their cores. */
  public static Set<String> withVoters(List<Peer> peers) {
    List<Peer> all = among(peers);
    return Stream.concat(all.stream(), peers.stream().filter(p -> p.voter() && !all.isEmpty()))
        .map(peer -> peer.member().id())
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * The addresses of a node's gateways, in its order of choice. Voters, gateways and the first few
   * members have none.
   */
  public static List<String> of(String id, List<Peer> peers) {
    List<Peer> all = among(peers);
    return callingDirectly(peers, all).anyMatch(p -> p.member().id().equals(id))
        ? List.of()
        : first(CHOICES, all, id).stream().map(peer -> peer.member().address()).toList();
  }

  /** The members that call the leader directly, given the gateways. */
  public static Stream<Peer> callingDirectly(List<Peer> peers, List<Peer> gateways) {
    int first = Integer.getInteger(COUNT) != null ? 0 : DIRECT;
    return gateways.isEmpty()
        ? peers.stream()
        : Stream.concat(
            peers.stream().limit(first),
            peers.stream().filter(p -> p.voter() || gateways.contains(p)));
  }

  /** Chooses by hash, so that one member's coming or going changes little. */
  private static List<Peer> first(int count, List<Peer> peers, String chooser) {
    record Lot(long hash, Peer peer) {}
    return peers.stream()
        .map(p -> new Lot(Hashing.xxh3_64().hashCharsToLong(chooser + p.member().id()), p))
        .sorted(Comparator.comparingLong(Lot::hash))
        .limit(count)
        .map(Lot::peer)
        .toList();
  }
}
