package org.evenmatch.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.file.FindKeptFiles;
import org.evenmatch.metadata.file.ListWeakPlacements;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/** Makes sure that files have all their copies right now, as each holder confirms. */
final class ReplicationEnforcer {
  /** Past this many holders, the asking is shared out, so that no node calls the whole cluster. */
  private static final int DIRECT_HOLDERS = 48;

  private static final int DELEGATES = 32;

  /** A holder of more files could not answer for them in time. */
  private static final int ROLL_CALL_FILES = 2000;

  private static final Duration ROLL_CALL_LIMIT = ReplicaInspector.AT_ONCE.multipliedBy(2);
  private static final Duration DELEGATE_LIMIT = Duration.ofSeconds(10);
  private static final Duration FETCH_LIMIT = Duration.ofSeconds(20);
  private static final Duration FETCH_LIMIT_IF_DOUBTED = Duration.ofSeconds(5);

  private record Order(String target, List<FileRef> files) {}

  private final StoreNodes nodes;
  private final Rpc rpc;
  private final FileLookup lookup;
  private final Attendance attendance = new Attendance(this::answering, System::nanoTime);
  private final Queue<List<Order>> underWay = new ConcurrentLinkedQueue<>();
  private final ReplicaInspector inspector;

  ReplicationEnforcer(StoreNodes nodes, Rpc rpc, FileLookup lookup, ReplicaInspector inspector) {
    this.lookup = lookup;
    this.nodes = nodes;
    this.rpc = rpc;
    this.inspector = inspector;
  }

  /** Returns the files whose holders changed. */
  List<FileRef> restore(List<FileRef> files) {
    Map<String, List<String>> byHolder = new HashMap<>();
    for (FileRef file : files) {
      for (String holder : file.holders()) {
        byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(file.name());
      }
    }
    if (byHolder.size() <= DIRECT_HOLDERS) {
      return restoreHere(files);
    }
    Set<String> vouching = callRoll(byHolder);
    List<FileRef> doubtful = new ArrayList<>();
    for (FileRef file : files) {
      if (isShort(file) || !vouching.containsAll(file.holders())) {
        doubtful.add(file);
      }
    }
    return doubtful.isEmpty() ? List.of() : restoreThroughHolders(doubtful);
  }

  void callRoll(String run, List<Peer> storage) {
    attendance.begin(run, boots(storage));
  }

  /** See {@link Attendance#absent}. */
  Set<String> absent() {
    return attendance.absent();
  }

  private static Map<String, String> boots(List<Peer> storage) {
    return storage.stream()
        .filter(peer -> peer.up() && !peer.draining())
        .collect(Collectors.toMap(peer -> peer.member().id(), Peer::boot));
  }

  /** See {@link LeaderFiles#endangered}. */
  List<FileRef> endangered(
      List<Peer> storage,
      Metadata table,
      Collection<String> kept,
      List<String> pins,
      List<String> round) {
    List<Peer> lasting = storage.stream().filter(peer -> !peer.draining()).toList();
    Map<String, String> boots = new HashMap<>(boots(storage));
    boots.keySet().retainAll(attendance.since(round, boots));
    Set<String> resting =
        lasting.stream()
            .filter(Peer::resting)
            .map(peer -> peer.member().id())
            .collect(Collectors.toSet());
    List<List<String>> weak =
        table.query(new ListWeakPlacements(boots, resting)).placements().stream()
            .map(ListWeakPlacements.Weak::holders)
            .toList();
    if (weak.isEmpty()) {
      return List.of();
    }
    FindKeptFiles.Answer found = table.query(new FindKeptFiles(weak, Set.copyOf(kept), pins));
    return Stream.concat(
            found.kept().stream(),
            found.pinned().stream().filter(file -> file.holders().stream().anyMatch(nodes::isUp)))
        .distinct()
        .toList();
  }

  private Set<String> answering(Set<String> asked) {
    List<StoreOperations.Inspect> roll =
        asked.stream().map(node -> new StoreOperations.Inspect(node, List.of(), false)).toList();
    return roll.size() <= DIRECT_HOLDERS
        ? Set.copyOf(inspector.vouching(new StoreOperations.RollCall(roll)))
        : delegateRoll(roll);
  }

  /** The holders that have all their files. Each is asked once, by one of a few delegates. */
  private Set<String> callRoll(Map<String, List<String>> byHolder) {
    return delegateRoll(
        byHolder.entrySet().stream()
            .filter(held -> nodes.isTrusted(held.getKey()))
            .filter(held -> held.getValue().size() <= ROLL_CALL_FILES)
            .map(held -> new StoreOperations.Inspect(held.getKey(), held.getValue(), false))
            .toList());
  }

  private Set<String> delegateRoll(List<StoreOperations.Inspect> roll) {
    List<List<StoreOperations.Inspect>> shares =
        roll.stream()
            .gather(Gatherers.windowFixed(Math.max(1, Math.ceilDiv(roll.size(), DELEGATES))))
            .toList();
    Set<String> vouching = new HashSet<>();
    Parallel.map(shares, DELEGATES, this::callRoll).forEach(vouching::addAll);
    return vouching;
  }

  private List<String> callRoll(List<StoreOperations.Inspect> share) {
    // A silent delegate must not make its whole share look absent.
    List<String> delegates =
        share.stream()
            .map(StoreOperations.Inspect::node)
            .sorted(Comparator.comparing(node -> !nodes.isTrusted(node)))
            .limit(2)
            .toList();
    StoreOperations.RollCall question = new StoreOperations.RollCall(share);
    for (String delegate : delegates) {
      try {
        return call(delegate, StoreOperations.ROLL_CALL, question, ROLL_CALL_LIMIT).names();
      } catch (Failure e) {
        StoreNodes.checkInterrupt();
        nodes.doubt(delegate);
      }
    }
    return List.of();
  }

  private List<FileRef> restoreThroughHolders(List<FileRef> files) {
    Map<String, List<FileRef>> byFirstHolder = new TreeMap<>();
    Set<String> holders = new HashSet<>();
    for (FileRef file : files) {
      holders.addAll(file.holders());
      String first = file.holders().isEmpty() ? nodes.self() : file.holders().getFirst();
      byFirstHolder.computeIfAbsent(first, _ -> new ArrayList<>()).add(file);
    }
    if (holders.size() <= DIRECT_HOLDERS) {
      return restoreHere(files);
    }
    List<List<FileRef>> shares =
        byFirstHolder.values().stream()
            .flatMap(List::stream)
            .gather(Gatherers.windowFixed(Math.ceilDiv(files.size(), DELEGATES)))
            .toList();
    return Parallel.map(shares, DELEGATES, this::delegate).stream().flatMap(List::stream).toList();
  }

  /** Returns the files whose holders changed. */
  List<FileRef> restoreHere(List<FileRef> files) {
    List<FileRef> current = confirmed(files);
    Map<String, Failure> problems = new LinkedHashMap<>();
    while (true) {
      List<Order> orders = plan(current, problems);
      if (orders.isEmpty()) {
        Set<FileRef> before = new HashSet<>(files);
        return current.stream().filter(file -> !before.contains(file)).toList();
      }
      Map<String, Failure> failed = new ConcurrentHashMap<>();
      List<FileRef> gained = fetchAll(orders, failed);
      StoreNodes.checkInterrupt();
      problems.putAll(failed);
      current = FileLookup.updated(current, gained);
    }
  }

  /** The files with the holders that answer for them. The table is asked only if hints fail. */
  private List<FileRef> confirmed(List<FileRef> files) {
    List<FileRef> found = glance(files);
    Map<String, FileRef> lacking = new LinkedHashMap<>();
    found.stream().filter(this::isShort).forEach(file -> lacking.put(file.name(), file));
    Map<String, List<String>> asked = new HashMap<>();
    files.stream()
        .filter(file -> lacking.containsKey(file.name()))
        .forEach(file -> asked.put(file.name(), file.holders()));
    List<FileRef> moved =
        lookup.find(List.copyOf(lacking.keySet())).known().stream()
            .map(
                file ->
                    file.heldBy(
                        DiskAudit.except(
                            file.holders(), asked.getOrDefault(file.name(), List.of()))))
            .toList();
    for (FileRef file : glance(moved)) {
      file.holders()
          .forEach(node -> lacking.computeIfPresent(file.name(), (_, held) -> held.with(node)));
    }
    return FileLookup.updated(found, List.copyOf(lacking.values()));
  }

  private boolean isShort(FileRef file) {
    return !nodes.policy().isDurable(lasting(file));
  }

  /** The holders but for draining ones, which can serve as sources only. */
  private List<String> lasting(FileRef file) {
    return file.holders().stream().filter(nodes::takesFiles).toList();
  }

  private List<FileRef> glance(List<FileRef> files) {
    return inspector.inspect(files.stream().map(this::credible).toList(), false).files();
  }

  /** Leaves out holders that are known to be down, instead of waiting for them, if it can. */
  private FileRef credible(FileRef file) {
    List<String> up = file.holders().stream().filter(nodes::isUp).toList();
    return up.isEmpty() ? file : file.heldBy(up);
  }

  private List<FileRef> delegate(List<FileRef> share) {
    String helper =
        share.getFirst().holders().stream().filter(nodes::isTrusted).findFirst().orElse(null);
    if (helper != null) {
      try {
        StoreOperations.Batch request = new StoreOperations.Batch(share);
        return call(helper, StoreOperations.RESTORE, request, DELEGATE_LIMIT).files();
      } catch (Failure e) {
        StoreNodes.checkInterrupt();
      }
    }
    return restoreHere(share);
  }

  private <Q, A> A call(String node, Operation<Q, A> operation, Q request, Duration limit) {
    return nodes.whileUp(node, () -> rpc.call(nodes.address(node), operation, request, limit));
  }

  /** One more copy for each file that is short, those with the fewest first. */
  private List<Order> plan(List<FileRef> files, Map<String, Failure> problems) {
    Map<String, List<FileRef>> byTarget = new TreeMap<>();
    for (FileRef file :
        files.stream().sorted(Comparator.comparingInt(it -> it.holders().size())).toList()) {
      List<String> holders = file.holders();
      if (holders.isEmpty()) {
        throw Failure.notNow("no copy of file " + file.name() + " is within reach");
      }
      if (isShort(file)) {
        String target =
            nodes
                .next(holders.getFirst(), file.name().hashCode(), lasting(file), problems.keySet())
                .filter(_ -> problems.size() < ReplicaWriter.SPARE_TARGETS)
                .orElseThrow(() -> nodes.tooFewCopies(lasting(file), problems));
        byTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(file);
      }
    }
    List<Order> orders = new ArrayList<>();
    byTarget.forEach((target, wanted) -> orders.add(new Order(target, wanted)));
    return orders;
  }

  /** The files that this node is having copied right now, and that healing can leave alone. */
  Set<String> underWay() {
    return underWay.stream()
        .flatMap(List::stream)
        .flatMap(order -> order.files().stream())
        .map(FileRef::name)
        .collect(Collectors.toSet());
  }

  private List<FileRef> fetchAll(List<Order> orders, Map<String, Failure> failed) {
    underWay.add(orders);
    try {
      return Parallel.map(orders, ReplicaInspector.CALLS_AT_ONCE, order -> fetch(order, failed))
          .stream()
          .flatMap(List::stream)
          .toList();
    } finally {
      underWay.remove(orders);
    }
  }

  private List<FileRef> fetch(Order order, Map<String, Failure> failed) {
    return Parallel.map(
            StoreOperations.batches(order.files()),
            StoreOperations.BATCHES_AT_ONCE,
            batch -> fetch(order.target(), batch, failed))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<FileRef> fetch(String target, List<FileRef> batch, Map<String, Failure> failed) {
    List<FileRef> gained = new ArrayList<>();
    if (failed.containsKey(target)) {
      return gained;
    }
    Duration limit = nodes.isTrusted(target) ? FETCH_LIMIT : FETCH_LIMIT_IF_DOUBTED;
    try {
      StoreOperations.Fetch request = new StoreOperations.Fetch(target, batch, false);
      Set<String> held = Set.copyOf(call(target, StoreOperations.FETCH, request, limit).names());
      for (FileRef file : batch) {
        if (held.contains(file.name())) {
          gained.add(file.with(target));
        } else {
          failed.put(target, Failure.notNow("it could not copy file " + file.name()));
        }
      }
    } catch (Failure e) {
      failed.put(target, e);
      nodes.doubt(target);
    }
    return gained;
  }
}
