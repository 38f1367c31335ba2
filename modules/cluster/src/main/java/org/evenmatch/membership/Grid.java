package org.evenmatch.membership;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.membership.Cluster.Peer;

/**
 * Which members call each other directly, as one of them sees it. They stand in rows, and a member
 * calls those in its row and its column. It reaches any other through a corner of their rectangle.
 * A small cluster is one row. Any node can relay, so nodes with different views do no harm.
 */
public final class Grid {
  /**
   * The system property with the most members that stand in one row; 0 always gives a square. One
   * row spares each byte its second hop. It is unset because 1,000 connections took 20 to 30% of an
   * idle core. Raise it where connections are cheap and bandwidth is scarce. See
   * journal/few-peers.md.
   */
  public static final String DIRECT_UP_TO = "evenmatch.directUpTo";

  /** Up to here a connection to every node costs less than a second hop. */
  private static final int USUALLY_DIRECT_UP_TO = 256;

  private final List<Peer> members;
  private final Set<String> spared;
  private final Map<String, Integer> positions = new HashMap<>();
  private final int width;
  private final int own;

  Grid(String self, List<Peer> peers) {
    this(self, peers, directUpTo());
  }

  /** Members that are down keep their places. Rows lie within zones, so one hop stays in a zone. */
  Grid(String self, List<Peer> peers, int directUpTo) {
    members = peers.stream().sorted(Comparator.comparing(peer -> peer.member().zone())).toList();
    spared = GatewaySelector.withVoters(peers);
    int size = members.size();
    width = Math.max(1, size <= directUpTo ? size : (int) Math.ceil(Math.sqrt(size)));
    int found = 0;
    for (int position = 0; position < size; position++) {
      Peer peer = members.get(position);
      found = peer.member().id().equals(self) ? position : found;
      positions.put(peer.member().address(), position);
    }
    own = found;
  }

  /** Whether so many members all call each other directly. */
  public static boolean isOneRow(int members) {
    return members <= directUpTo();
  }

  private static int directUpTo() {
    return Integer.getInteger(DIRECT_UP_TO, USUALLY_DIRECT_UP_TO);
  }

  /** The live members of this one's row and column. */
  List<Peer> neighbours() {
    return IntStream.range(0, members.size())
        .filter(position -> position != own && inLine(position))
        .mapToObj(members::get)
        .filter(Peer::up)
        .toList();
  }

  /** The voters, if this member has gateways and so does not call them. */
  List<Peer> distantVoters() {
    boolean direct = spared.isEmpty() || spared.contains(members.get(own).member().id());
    return members.stream().filter(peer -> peer.voter() && !direct).toList();
  }

  /** The corners that can relay, with the one in this member's row first. */
  List<String> relaysTo(String address) {
    Integer other = positions.get(address);
    if (other == null || inLine(other)) {
      return List.of();
    }
    List<String> relays = new ArrayList<>(2);
    for (int corner : new int[] {corner(own, other), corner(other, own)}) {
      if (corner < members.size() && canRelay(members.get(corner))) {
        relays.add(members.get(corner).member().address());
      }
    }
    return relays;
  }

  /** Where there are gateways, they and the voters keep their cores for the leader's traffic. */
  private boolean canRelay(Peer peer) {
    return peer.up() && !peer.avoided() && !spared.contains(peer.member().id());
  }

  private int corner(int inRow, int inColumn) {
    return inRow - inRow % width + inColumn % width;
  }

  private boolean inLine(int position) {
    return position / width == own / width || position % width == own % width;
  }
}
