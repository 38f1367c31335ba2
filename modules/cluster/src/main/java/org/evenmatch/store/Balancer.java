package org.evenmatch.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.FileLocations;

/**
 * Plans one round of moves that even out the stored bytes of the live nodes.
 *
 * <p>A node's <i>excess</i> is what it holds beyond its share. A file moves only if it is smaller
 * than the difference between the two nodes' excesses. So each move lowers the sum of the squared
 * excesses, and no sequence of moves can lead back to where it began.
 */
final class Balancer {
  /** One copy that {@code to} fetches, and that {@code from} then gives up. */
  record Move(FileRef file, String from, String to) {}

  /**
   * The nodes that a round's files may go to. Each is tried if those before it yield no move.
   *
   * <p>No rule on zones can bar a move within a zone, so those come first. The rules may bar all of
   * a full node's files from the nodes below their share. A <i>detour</i> then gives them to nodes
   * that have their share already, and that can pass other files on.
   */
  private enum Reach {
    OWN_ZONE,
    OTHER_ZONES,
    DETOUR_IN_OWN_ZONE,
    DETOUR_IN_OTHER_ZONES;

    boolean staysInZone() {
      return this == OWN_ZONE || this == DETOUR_IN_OWN_ZONE;
    }

    boolean isDetour() {
      return this == DETOUR_IN_OWN_ZONE || this == DETOUR_IN_OTHER_ZONES;
    }
  }

  /** A node is even while it is within this part of its share, or within {@link #SLACK_BYTES}. */
  private static final double TOLERANCE = 0.1;

  private static final long SLACK_BYTES = 128 << 10;

  /** A file that would do little more than swap two nodes' places stays. */
  private static final double GAP_PER_BYTE = 1.25;

  /** A round starts on no further node after so many files, which keeps the leader's lock short. */
  private static final int FILES_READ = 20_000;

  /** A node that gives files offers them to so many others in one round. */
  private static final int TARGETS = 16;

  private static final class Load {
    final Peer peer;
    final String id;
    final long share;
    final boolean takes;
    long excess;
    long incoming;

    Load(Peer peer, long bytes, long share, boolean takes) {
      this.peer = peer;
      this.id = peer.member().id();
      this.share = share;
      this.takes = takes;
      excess = bytes - share;
    }

    long slack() {
      return Math.max(SLACK_BYTES, (long) (TOLERANCE * share));
    }

    /** Whether it holds too much, or too little and can take more. */
    boolean isUneven() {
      return excess > slack() || takesUpTo(-slack());
    }

    boolean takesUpTo(long level) {
      return takes && excess < level && incoming < StoreOperations.BATCH_BYTES;
    }

    /** A small disk is not filled to relieve a larger one. */
    boolean hasRoomBeside(Load other) {
      return peer.freeBytes() - incoming > Math.min(share, other.peer.freeBytes());
    }
  }

  private static final Comparator<Load> BY_EXCESS =
      Comparator.<Load>comparingLong(load -> load.excess).thenComparing(load -> load.id);

  private final FileLocations table;
  private final DurabilityPolicy policy;
  private final Map<String, Load> loads = new HashMap<>();

  /** Takes the nodes whose copies count. The {@code spared} ones give files, but take none. */
  Balancer(
      FileLocations table, DurabilityPolicy policy, List<Peer> live, Predicate<String> spared) {
    this.table = table;
    this.policy = policy;
    Map<String, Double> shares =
        policy.shares(live.stream().map(it -> it.member().id()).filter(spared.negate()).toList());
    for (Peer peer : live) {
      String id = peer.member().id();
      long bytes = table.bytesOn(id);
      Double part = shares.get(peer.member().zone());
      long share = part == null ? bytes : Math.round(part * table.bytes());
      loads.put(id, new Load(peer, bytes, share, !spared.test(id)));
    }
  }

  /**
   * The next moves. An even cluster has none, and finding that out reads no file.
   *
   * @param rested whether a node or a file may be given an order
   */
  List<Move> plan(Predicate<String> rested) {
    for (Reach reach : Reach.values()) {
      List<Move> moves = plan(rested, reach);
      if (!moves.isEmpty()) {
        return moves;
      }
    }
    return List.of();
  }

  private List<Move> plan(Predicate<String> rested, Reach reach) {
    List<Load> nodes = loads.values().stream().filter(load -> rested.test(load.id)).toList();
    List<Move> moves = new ArrayList<>();
    Set<String> moving = new HashSet<>();
    int read = 0;
    for (Load from : nodes.stream().sorted(BY_EXCESS.reversed()).toList()) {
      if (from.excess <= 0
          || read > FILES_READ
          || (!from.isUneven() && nodes.stream().noneMatch(it -> it.takesUpTo(-it.slack())))) {
        break;
      }
      long level = reach.isDetour() && from.isUneven() ? from.excess / 2 : 0;
      List<Load> targets = targets(from, nodes, reach, level);
      List<FileRef> files = targets.isEmpty() ? List.of() : movable(from, rested);
      read += files.size();
      for (Load to : targets) {
        for (int i = 0; i < files.size() && from.excess > level && to.takesUpTo(level); i++) {
          FileRef file = files.get(i);
          if (GAP_PER_BYTE * file.size() < from.excess - to.excess
              && policy.allowsMove(file.holders(), from.id, to.id)
              && moving.add(file.name())) {
            moves.add(new Move(file, from.id, to.id));
            from.excess -= file.size();
            to.excess += file.size();
            to.incoming += StoreOperations.weight(file);
          }
        }
      }
    }
    return moves;
  }

  /**
   * Picks which of a file's spare copies goes, and counts it as gone. That is the newest, which
   * keeps the holders that readers know of, unless files would then have to move back to its node.
   */
  String trim(FileRef file, List<String> spares) {
    Load chosen = load(spares.getLast());
    if (file.size() - chosen.excess > chosen.slack()) {
      chosen = spares.stream().map(this::load).max(BY_EXCESS).orElseThrow();
    }
    chosen.excess -= file.size();
    return chosen.id;
  }

  /** The emptiest of each zone come first, since one zone may be barred to all of the files. */
  private List<Load> targets(Load from, List<Load> nodes, Reach reach, long level) {
    String zone = policy.zone(from.id);
    List<Load> open =
        nodes.stream()
            .filter(to -> to.takesUpTo(level) && (from.isUneven() || to.isUneven()))
            .filter(to -> to.hasRoomBeside(from))
            .filter(to -> to.peer.member().zone().equals(zone) == reach.staysInZone())
            .sorted(BY_EXCESS)
            .toList();
    Map<String, Integer> seen = new HashMap<>();
    Map<Load, Integer> ranks = new HashMap<>();
    open.forEach(to -> ranks.put(to, seen.merge(to.peer.member().zone(), 1, Integer::sum)));
    return open.stream()
        .sorted(Comparator.comparingInt(to -> ranks.getOrDefault(to, 0)))
        .limit(TARGETS)
        .toList();
  }

  /** Files with the same holders stand together and so move together, which makes few new sets. */
  private List<FileRef> movable(Load from, Predicate<String> rested) {
    return table.heldBy(from.id).stream()
        .filter(rested)
        .map(name -> table.find(name).orElseThrow())
        .map(file -> file.heldBy(file.holders().stream().filter(loads::containsKey).toList()))
        .filter(file -> file.holders().size() == policy.copies() && file.size() > 0)
        .sorted(Comparator.comparingInt(file -> file.holders().hashCode()))
        .toList();
  }

  private Load load(String node) {
    return Objects.requireNonNull(loads.get(node));
  }
}
