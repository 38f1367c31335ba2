package org.evenmatch.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.FileLocations;

/**
 * Decides which node should fetch or give up which copy. Orders are only advice: a node claims what
 * it has synced, and deletes only what the table lets go, so stale or doubled orders do no harm.
 *
 * <p>A file is <i>endangered</i> if it is down to its last copy, or is short of two. Such files go
 * in urgent orders, which no routine order, rest or grace period holds up.
 */
public final class ReplicationPlanner {
  /**
   * Files for one node to fetch or, if {@code trim}, to give up.
   *
   * @param urgent whether the files are endangered
   */
  public record Order(String node, boolean trim, boolean urgent, List<FileRef> files) {}

  /**
   * What earlier orders of one priority have left. Both sets hold node ids and file names.
   *
   * @param underWay the nodes that have an order, and the files in those orders
   * @param resting the nodes and files whose last order failed a moment ago
   * @param refusers by file name, the nodes on which its orders have failed, the latest last
   */
  public record Pending(
      Set<String> underWay, Set<String> resting, Map<String, List<String>> refusers) {
    public static final Pending NONE = new Pending(Set.of(), Set.of(), Map.of());

    /** The same, with further files under way. */
    Pending with(Set<String> files) {
      Set<String> all = new HashSet<>(underWay);
      all.addAll(files);
      return new Pending(all, resting, refusers);
    }

    boolean bars(FileRef file) {
      return underWay.contains(file.name()) || resting.contains(file.name());
    }

    List<String> refusersOf(FileRef file) {
      return refusers.getOrDefault(file.name(), List.of());
    }

    boolean isRested(String node) {
      return !resting.contains(node);
    }
  }

  private static final int SPREAD_AT_ONCE = 10_000;

  private final FileLocations table;
  private final Copysets copysets;
  private final DurabilityPolicy policy;
  private final Balancer balancer;
  private final Map<String, String> leaving;
  private final Set<String> live = new HashSet<>();
  private final Set<String> counting = new HashSet<>();
  private final Map<String, Peer> peers = new HashMap<>();

  public ReplicationPlanner(FileLocations table, List<Peer> peers, Copysets copysets) {
    this(table, peers, copysets, new HashMap<>());
  }

  /**
   * A planner that carries on with the moves of earlier ones.
   *
   * @param leaving by the name of each file of the last {@link #balance} round, the node it leaves
   */
  public ReplicationPlanner(
      FileLocations table, List<Peer> peers, Copysets copysets, Map<String, String> leaving) {
    this.table = table;
    this.copysets = copysets;
    this.leaving = leaving;
    peers.forEach(peer -> this.peers.put(peer.member().id(), peer));
    peers.stream()
        .filter(it -> it.up() && table.ledger(it.member().id()).boot().equals(it.boot()))
        .forEach(peer -> live.add(peer.member().id()));
    List<Peer> lasting =
        peers.stream().filter(it -> isLive(it.member().id()) && !it.draining()).toList();
    lasting.forEach(peer -> counting.add(peer.member().id()));
    policy =
        new DurabilityPolicy(table.requiredCopies() - 1, peers, it -> counts(it.member().id()));
    balancer = new Balancer(table, policy, lasting, copysets::spares);
  }

  /** Whether a node is up and has compared its disk with the table since it started. */
  public boolean isLive(String node) {
    return live.contains(node);
  }

  /** The files that may have too few or too many copies. */
  public List<FileRef> unsettled() {
    return table.unsettled(this::counts);
  }

  /**
   * The files that lack a copy which could be made now. Like {@link #hurry}, this reads nothing of
   * the table, and so needs no lock.
   *
   * @param awaited nodes that are not live, but whose copies are not worth replacing
   */
  List<FileRef> lacking(List<FileRef> unsettled, Set<String> awaited, Pending urgent) {
    return unsettled.stream()
        .filter(file -> expected(file, awaited) < policy.copies())
        .filter(file -> urgent.isRested(file.name()) && !sources(file).isEmpty())
        .toList();
  }

  /** Plans urgent orders for the endangered files among these, and then for the wanted ones. */
  public List<Order> hurry(
      List<FileRef> lacking, Set<String> awaited, Predicate<String> wanted, Pending urgent) {
    Map<Boolean, List<FileRef>> byDanger =
        lacking.stream()
            .collect(Collectors.partitioningBy(it -> endangers(survivors(it, awaited))));
    List<FileRef> files = new ArrayList<>(byDanger.getOrDefault(true, List.of()));
    byDanger.getOrDefault(false, List.of()).stream()
        .filter(file -> wanted.test(file.name()))
        .forEach(files::add);
    return planUrgent(files, urgent);
  }

  private long expected(FileRef file, Set<String> awaited) {
    return file.holders().stream().filter(node -> counts(node) || awaited.contains(node)).count();
  }

  /**
   * Plans one step for each file that needs it, those with the fewest copies first. The nodes that
   * send or fetch endangered files are left out of routine orders meanwhile.
   *
   * @param awaited nodes that are not live but may be back in a moment
   */
  public List<Order> plan(Set<String> awaited, Pending urgent, Pending routine) {
    Map<Integer, List<FileRef>> bySurvivors =
        unsettled().stream()
            .collect(
                Collectors.groupingBy(
                    file -> survivors(file, awaited), TreeMap::new, Collectors.toList()));
    List<FileRef> endangered = new ArrayList<>();
    List<FileRef> others = new ArrayList<>();
    bySurvivors.forEach((count, files) -> (endangers(count) ? endangered : others).addAll(files));

    List<Order> orders = new ArrayList<>(planUrgent(endangered, urgent));
    Set<String> hurried = new HashSet<>(urgent.underWay());
    orders.forEach(order -> hurried.add(order.node()));
    endangered.stream()
        .filter(file -> !urgent.resting().contains(file.name()))
        .forEach(file -> hurried.addAll(sources(file)));
    others.removeIf(
        file ->
            hurried.contains(file.name()) || file.holders().stream().anyMatch(hurried::contains));
    planRoutine(others, awaited, routine).stream()
        .filter(order -> !hurried.contains(order.node()))
        .forEach(orders::add);
    return orders;
  }

  private List<Order> planUrgent(List<FileRef> files, Pending urgent) {
    Map<String, List<FileRef>> fetches = new TreeMap<>();
    Map<String, Long> fetched = new HashMap<>();
    Map<String, Long> sent = new HashMap<>();
    for (FileRef file : files) {
      String target =
          urgent.bars(file)
              ? null
              : leastBusy(urgentTargets(file, counted(file), urgent), fetched, file).orElse(null);
      if (target != null) {
        // The target looks the other holders up only if this one fails.
        List<String> untried = DiskAudit.except(sources(file), urgent.refusersOf(file));
        List<String> source =
            leastBusy((untried.isEmpty() ? sources(file) : untried).stream(), sent, file).stream()
                .toList();
        fetches.computeIfAbsent(target, _ -> new ArrayList<>()).add(file.heldBy(source));
      }
    }
    return orders(fetches, /* trim= */ false, /* urgent= */ true);
  }

  /** Picks the node that has the fewest bytes to move so far, and adds the file to those. */
  private Optional<String> leastBusy(Stream<String> nodes, Map<String, Long> bytes, FileRef file) {
    Optional<String> best =
        nodes.min(
            Comparator.comparing(this::isAvoided)
                .thenComparingLong(node -> bytes.getOrDefault(node, 0L)));
    best.ifPresent(node -> bytes.merge(node, StoreOperations.weight(file), Long::sum));
    return best;
  }

  /**
   * A few ring neighbours that have no urgent order yet. With none, the file waits for the first
   * that is free: its source is busy anyway, and further nodes would only make new copysets.
   */
  private Stream<String> urgentTargets(FileRef file, List<String> counted, Pending urgent) {
    List<Predicate<String>> fits =
        List.of(node -> urgent.isRested(node) && !isAvoided(node), urgent::isRested, _ -> true);
    return IntStream.range(0, Copysets.FEWEST_RINGS)
        .mapToObj(turn -> target(file, turn, counted, urgent, fits))
        .flatMap(Optional::stream)
        .filter(node -> !urgent.underWay().contains(node));
  }

  private List<Order> planRoutine(List<FileRef> files, Set<String> awaited, Pending routine) {
    Map<String, List<FileRef>> fetches = new TreeMap<>();
    Map<String, List<FileRef>> trims = new TreeMap<>();
    for (FileRef file : files) {
      if (routine.bars(file)) {
        continue;
      }
      List<String> counted = counted(file);
      if (counted.size() > policy.copies()) {
        trims
            .computeIfAbsent(spare(file, counted), _ -> new ArrayList<>())
            .add(file.heldBy(counted));
      } else if (expected(file, awaited) < policy.copies()) {
        target(file, 0, counted, routine, List.of(routine::isRested))
            .ifPresent(node -> fetches.computeIfAbsent(node, _ -> new ArrayList<>()).add(file));
      }
    }
    List<Order> orders = new ArrayList<>(orders(fetches, /* trim= */ false, /* urgent= */ false));
    orders.addAll(orders(trims, /* trim= */ true, /* urgent= */ false));
    return orders;
  }

  private static List<Order> orders(
      Map<String, List<FileRef>> byNode, boolean trim, boolean urgent) {
    return byNode.entrySet().stream()
        .map(each -> new Order(each.getKey(), trim, urgent, each.getValue()))
        .toList();
  }

  /** The copies on nodes that are live, or have just started and are comparing their disks. */
  private int survivors(FileRef file, Set<String> awaited) {
    return (int)
        file.holders().stream()
            .filter(node -> isLive(node) || (awaited.contains(node) && isUp(node)))
            .count();
  }

  private boolean endangers(int survivors) {
    int missing = policy.copies() - survivors;
    return missing >= 2 || (missing == 1 && survivors <= 1);
  }

  /** The names of the files that could be in more zones. If there are any, it reads all files. */
  public List<String> crowded() {
    if (policy.zones() < 2) {
      return List.of();
    }
    Set<List<String>> sets =
        table.placements().stream()
            .filter(placement -> isCrowded(placement.holdersAmong(counting)))
            .map(FileLocations.Placement::holders)
            .collect(Collectors.toSet());
    return sets.isEmpty() ? List.of() : table.namesWhere(file -> sets.contains(file.holders()));
  }

  /**
   * Plans a copy in a further zone for crowded files, whose spare one {@link #plan} then trims.
   * Names that need none are removed.
   */
  public List<Order> spread(Set<String> crowded, Pending routine) {
    Map<String, List<FileRef>> fetches = new TreeMap<>();
    for (String name : crowded.stream().limit(SPREAD_AT_ONCE).toList()) {
      FileRef file = table.find(name).orElse(null);
      if (file == null || !isCrowded(counted(file))) {
        crowded.remove(name);
      } else if (!routine.bars(file) && counted(file).size() == policy.copies()) {
        List<String> holders = counted(file);
        target(
                file,
                0,
                holders,
                routine,
                List.of(node -> routine.isRested(node) && policy.crowding(node, holders) == 0))
            .ifPresent(node -> fetches.computeIfAbsent(node, _ -> new ArrayList<>()).add(file));
      }
    }
    return orders(fetches, /* trim= */ false, /* urgent= */ false);
  }

  /**
   * Starts a round of moves from fuller to emptier nodes, when no other order is due or under way.
   * A move is only a fetch. Once the table counts the new copy, {@link #plan} trims the old one.
   */
  public List<Order> balance(Pending routine) {
    leaving.clear();
    Map<String, List<FileRef>> fetches = new TreeMap<>();
    for (Balancer.Move move : balancer.plan(routine::isRested)) {
      leaving.put(move.file().name(), move.from());
      fetches.computeIfAbsent(move.to(), _ -> new ArrayList<>()).add(move.file());
    }
    return orders(fetches, /* trim= */ false, /* urgent= */ false);
  }

  private boolean isCrowded(List<String> holders) {
    return holders.size() >= policy.copies() && !policy.isHealed(holders);
  }

  private boolean isUp(String node) {
    Peer peer = peers.get(node);
    return peer != null && peer.up();
  }

  private boolean isAvoided(String node) {
    Peer peer = peers.get(node);
    return peer != null && peer.avoided();
  }

  private boolean hasFailingDisk(String node) {
    Peer peer = peers.get(node);
    return peer != null && peer.diskFault() != null;
  }

  private boolean counts(String node) {
    return counting.contains(node);
  }

  private List<String> counted(FileRef file) {
    return file.holders().stream().filter(this::counts).toList();
  }

  /** The holders to copy from. Failing that, a disk that takes no writes may still be read. */
  private List<String> sources(FileRef file) {
    List<String> live = file.holders().stream().filter(this::isLive).toList();
    return live.isEmpty() ? file.holders().stream().filter(this::hasFailingDisk).toList() : live;
  }

  /**
   * A neighbour of one of the live holders, so that the work spreads. Each turn takes another ring.
   * Nodes that have refused the file come last, and then in turn, so that every node gets a try.
   *
   * @param fits which nodes will do, from the strictest test to the loosest
   */
  private Optional<String> target(
      FileRef file, int turn, List<String> counted, Pending pending, List<Predicate<String>> fits) {
    List<String> sources = sources(file);
    if (sources.isEmpty()) {
      return Optional.empty();
    }
    int hash = file.name().hashCode() + turn;
    String start = sources.get(Math.floorMod(hash / copysets.rings(), sources.size()));
    List<String> refusers = pending.refusersOf(file);
    for (Predicate<String> fit : fits) {
      Optional<String> untried =
          copysets.next(
              start, hash, counted, it -> counts(it) && fit.test(it) && !refusers.contains(it));
      if (untried.isPresent()) {
        return untried;
      }
    }
    return refusers.stream()
        .filter(node -> counts(node) && !counted.contains(node) && fits.getLast().test(node))
        .findFirst();
  }

  private String spare(FileRef file, List<String> holders) {
    List<String> spares = policy.spares(holders);
    String mover = leaving.get(file.name());
    return balancer.trim(file, mover != null && spares.contains(mover) ? List.of(mover) : spares);
  }
}
