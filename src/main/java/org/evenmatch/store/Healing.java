package org.evenmatch.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.evenmatch.cluster.Cluster.Peer;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.FileTable;

/**
 * Decides which node should fetch or give up which copy. Orders are only advice: a node claims what
 * it has synced, and deletes only what the table lets go, so stale or doubled orders do no harm.
 */
public final class Healing {
  /**
   * Files for one node to fetch or, if {@code trim}, to give up.
   *
   * @param urgent whether one of the files is down to its last copy
   */
  public record Order(String node, boolean trim, boolean urgent, List<FileRef> files) {}

  private final FileTable table;
  private final Copysets copysets;
  private final Map<String, Peer> peers = new HashMap<>();

  public Healing(FileTable table, List<Peer> peers, Copysets copysets) {
    this.table = table;
    this.copysets = copysets;
    peers.forEach(peer -> this.peers.put(peer.member().id(), peer));
  }

  /** Whether a node is up and has compared its disk with the table since it started. */
  public boolean isLive(String node) {
    Peer peer = peers.get(node);
    return peer != null && peer.up() && table.ledger(node).boot().equals(peer.boot());
  }

  /**
   * Plans one step for each file that needs it, those with the fewest copies first.
   *
   * @param awaited nodes that are not live but may be back in a moment
   * @param unwilling nodes that should get no copies now
   * @param underWay names of files that an earlier order is still dealing with
   */
  public List<Order> plan(Set<String> awaited, Set<String> unwilling, Set<String> underWay) {
    Map<String, List<FileRef>> fetches = new TreeMap<>();
    Map<String, List<FileRef>> trims = new TreeMap<>();
    List<FileRef> unsettled = new ArrayList<>(table.unsettled(this::counts));
    unsettled.removeIf(file -> underWay.contains(file.name()));
    unsettled.sort(Comparator.comparingInt(file -> counted(file).size()));
    for (FileRef file : unsettled) {
      List<String> counted = counted(file);
      long expected = counted.size() + file.holders().stream().filter(awaited::contains).count();
      if (counted.size() > table.requiredCopies()) {
        trims.computeIfAbsent(spare(counted), _ -> new ArrayList<>()).add(file.heldBy(counted));
      } else if (expected < table.requiredCopies()) {
        target(file, counted, unwilling)
            .ifPresent(node -> fetches.computeIfAbsent(node, _ -> new ArrayList<>()).add(file));
      }
    }
    List<Order> orders = new ArrayList<>();
    fetches.forEach(
        (node, files) ->
            orders.add(new Order(node, false, counted(files.getFirst()).size() <= 1, files)));
    trims.forEach((node, files) -> orders.add(new Order(node, true, false, files)));
    return orders;
  }

  private boolean counts(String node) {
    return isLive(node) && !Objects.requireNonNull(peers.get(node)).draining();
  }

  private List<String> counted(FileRef file) {
    return file.holders().stream().filter(this::counts).toList();
  }

  /** A neighbour of one of the live holders, so that the work spreads. */
  private Optional<String> target(FileRef file, List<String> counted, Set<String> unwilling) {
    List<String> sources = file.holders().stream().filter(this::isLive).toList();
    if (sources.isEmpty()) {
      return Optional.empty();
    }
    int hash = file.name().hashCode();
    String start = sources.get(Math.floorMod(hash / Copysets.RINGS, sources.size()));
    return copysets.next(start, hash, counted, node -> counts(node) && !unwilling.contains(node));
  }

  /** The newest copy in the most crowded zone, which keeps the holders that readers know of. */
  private String spare(List<String> holders) {
    return Collections.max(
        holders.reversed(), Comparator.comparingLong(node -> copysets.inZone(node, holders)));
  }
}
