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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.FileTable;

/**
 * Decides which node should fetch or give up which copy. Orders are only advice: a node claims what
 * it has synced, and deletes only what the table lets go, so stale or doubled orders do no harm.
 */
public final class ReplicationPlanner {
  /**
   * Files for one node to fetch or, if {@code trim}, to give up.
   *
   * @param urgent whether one of the files is down to its last copy
   */
  public record Order(String node, boolean trim, boolean urgent, List<FileRef> files) {}

  private static final int SPREAD_AT_ONCE = 10_000;

  private final FileTable table;
  private final Copysets copysets;
  private final Map<String, Peer> peers = new HashMap<>();

  public ReplicationPlanner(FileTable table, List<Peer> peers, Copysets copysets) {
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
        target(file, counted, node -> !unwilling.contains(node))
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

  /** The zones that can take copies. */
  Set<String> zones() {
    return peers.keySet().stream()
        .filter(this::counts)
        .map(copysets::zone)
        .collect(Collectors.toSet());
  }

  /** The names of the files that could be in more zones. This reads the whole table. */
  List<String> crowded() {
    int zones = zones().size();
    return zones < 2 ? List.of() : table.namesWhere(file -> isCrowded(file, zones));
  }

  /**
   * Plans a copy in a further zone for crowded files, whose spare one {@link #plan} then trims.
   * Names that need none are removed.
   */
  List<Order> spread(Set<String> crowded, Set<String> unwilling, Set<String> underWay) {
    int zones = zones().size();
    Map<String, List<FileRef>> fetches = new TreeMap<>();
    for (String name : crowded.stream().limit(SPREAD_AT_ONCE).toList()) {
      FileRef file = table.find(name).orElse(null);
      if (file == null || !isCrowded(file, zones)) {
        crowded.remove(name);
      } else if (!underWay.contains(name)) {
        List<String> holders = counted(file);
        target(
                file,
                holders,
                node -> !unwilling.contains(node) && copysets.inZone(node, holders) == 0)
            .ifPresent(node -> fetches.computeIfAbsent(node, _ -> new ArrayList<>()).add(file));
      }
    }
    return fetches.entrySet().stream()
        .map(fetch -> new Order(fetch.getKey(), false, false, fetch.getValue()))
        .toList();
  }

  private boolean isCrowded(FileRef file, int zones) {
    List<String> holders = counted(file);
    return holders.size() == table.requiredCopies()
        && holders.stream().map(copysets::zone).distinct().count()
            < Math.min(holders.size(), zones);
  }

  private boolean hasFailingDisk(String node) {
    Peer peer = peers.get(node);
    return peer != null && peer.diskFault() != null;
  }

  private boolean counts(String node) {
    return isLive(node) && !Objects.requireNonNull(peers.get(node)).draining();
  }

  private List<String> counted(FileRef file) {
    return file.holders().stream().filter(this::counts).toList();
  }

  /** A neighbour of one of the live holders, so that the work spreads. */
  private Optional<String> target(FileRef file, List<String> counted, Predicate<String> fit) {
    List<String> sources = file.holders().stream().filter(this::isLive).toList();
    if (sources.isEmpty()) {
      // A disk that takes no writes may still be read.
      sources = file.holders().stream().filter(this::hasFailingDisk).toList();
    }
    if (sources.isEmpty()) {
      return Optional.empty();
    }
    int hash = file.name().hashCode();
    String start = sources.get(Math.floorMod(hash / Copysets.RINGS, sources.size()));
    return copysets.next(start, hash, counted, node -> counts(node) && fit.test(node));
  }

  /** The newest copy in the most crowded zone, which keeps the holders that readers know of. */
  private String spare(List<String> holders) {
    return Collections.max(
        holders.reversed(), Comparator.comparingLong(node -> copysets.inZone(node, holders)));
  }
}
