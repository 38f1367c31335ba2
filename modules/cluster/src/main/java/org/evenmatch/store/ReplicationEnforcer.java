package org.evenmatch.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.file.FindKeptFiles;
import org.evenmatch.metadata.file.ListWeakPlacements;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/** Makes sure that files have all their copies right now, as each holder confirms. */
final class ReplicationEnforcer {
  /** A holder of more files could not answer for them in time. */
  private static final int ROLL_CALL_FILES = 2000;

  /** A holder gets this much more time for each byte that would have to be copied in its place. */
  private static final long NANOS_PER_BYTE = 50;

  /** If more than one in so many holders are late, the cause is load, which copies would add to. */
  private static final int HOLDERS_PER_LATE_ONE = 10;

  /**
   * Just before its call fails, which would not tell a silent holder from one that lacks a file.
   */
  private static final Duration LATEST = ReplicaInspector.GLANCE.minusMillis(100);

  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration DELEGATE_LIMIT = Duration.ofSeconds(10);
  private static final Duration FETCH_LIMIT = Duration.ofSeconds(20);
  private static final Duration FETCH_LIMIT_IF_DOUBTED = Duration.ofSeconds(5);

  private record Order(String target, List<FileRef> files, Duration limit) {}

  private final StoreNodes nodes;
  private final Rpc rpc;
  private final FileLookup lookup;
  private final Attendance attendance;
  private final Queue<List<Order>> underWay = new ConcurrentLinkedQueue<>();
  private final ReplicaInspector inspector;

  private final RollCaller rolls;
  private final Duration patience;

  /** All its waits for slow nodes are multiples of {@code shortestHedge}. */
  ReplicationEnforcer(
      StoreNodes nodes,
      Rpc rpc,
      FileLookup lookup,
      ReplicaInspector inspector,
      Duration shortestHedge) {
    this.lookup = lookup;
    this.nodes = nodes;
    this.rpc = rpc;
    this.inspector = inspector;
    rolls = new RollCaller(nodes, rpc, inspector, shortestHedge.multipliedBy(8));
    attendance = new Attendance(this::answering, shortestHedge.multipliedBy(20), System::nanoTime);
    patience = shortestHedge.multipliedBy(5);
  }

  /** Returns the files whose holders changed. */
  List<FileRef> restore(List<FileRef> files) {
    Map<String, List<FileRef>> byHolder = new HashMap<>();
    for (FileRef file : files) {
      for (String holder : file.holders()) {
        byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(file);
      }
    }
    byHolder
        .entrySet()
        .removeIf(it -> !nodes.isUp(it.getKey()) || it.getValue().size() > ROLL_CALL_FILES);
    Set<String> vouching = new HashSet<>();
    Set<String> late = new HashSet<>();
    callRoll(byHolder)
        .forEach(
            (node, answer) -> {
              if (!answer.isDone()) {
                late.add(node);
              } else if (answer.resultNow()) {
                vouching.add(node);
              }
            });
    List<FileRef> doubtful =
        files.stream().filter(it -> isShort(it) || !vouching.containsAll(it.holders())).toList();
    if (late.size() > Math.ceilDiv(byHolder.size(), HOLDERS_PER_LATE_ONE)
        || doubtful.stream().anyMatch(it -> Collections.disjoint(it.holders(), vouching))) {
      late.clear();
    }
    late.forEach(node -> nodes.doubts().overtaken(node, patience.toNanos()));
    return doubtful.isEmpty() ? List.of() : restoreThroughHolders(doubtful, late);
  }

  /** Asks each holder for its files, and waits for none longer than copying them would take. */
  private Map<String, CompletableFuture<Boolean>> callRoll(Map<String, List<FileRef>> byHolder) {
    long start = System.nanoTime();
    Map<String, CompletableFuture<Boolean>> answers =
        rolls.ask(
            byHolder.entrySet().stream()
                .map(
                    it ->
                        new StoreOperations.Inspect(
                            it.getKey(), StoreOperations.names(it.getValue()), false))
                .toList());
    Duration least = patience.plus(rolls.delay(answers.size()));
    answers.forEach(
        (node, answer) -> {
          Duration limit =
              Collections.min(
                  List.of(LATEST, least.plus(copying(byHolder.getOrDefault(node, List.of())))));
          while (!answer.isDone() && !Threads.passed(limit, start) && nodes.isUp(node)) {
            Threads.await(answer, POLL);
            StoreNodes.checkInterrupt();
          }
        });
    return answers;
  }

  private static Duration copying(List<FileRef> files) {
    return Duration.ofNanos(NANOS_PER_BYTE * StoreOperations.weight(files));
  }

  void callRoll(String run, List<Peer> storage) {
    attendance.begin(run, boots(storage));
  }

  /** See {@link Attendance#refresh}. */
  void refreshRoll(List<Peer> storage) {
    attendance.refresh(boots(storage));
  }

  /** See {@link Attendance#absent}. */
  Map<String, Duration> absent() {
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
    Attendance.Roll roll = attendance.since(round, boots(storage));
    Set<String> present = roll.afterMost();
    List<FileRef> files = endangered(storage, present, table, kept, pins);
    if (files.isEmpty()) {
      return files;
    }
    Set<String> later =
        roll.after(
            files.stream().flatMap(file -> file.holders().stream()).collect(Collectors.toSet()));
    return later.equals(present) ? files : endangered(storage, later, table, kept, pins);
  }

  private List<FileRef> endangered(
      List<Peer> storage,
      Set<String> present,
      Metadata table,
      Collection<String> kept,
      List<String> pins) {
    List<Peer> lasting = storage.stream().filter(peer -> !peer.draining()).toList();
    Map<String, String> boots = new HashMap<>(boots(storage));
    boots.keySet().retainAll(present);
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

  private Map<String, CompletableFuture<Boolean>> answering(Set<String> asked) {
    return rolls.ask(
        asked.stream().map(node -> new StoreOperations.Inspect(node, List.of(), false)).toList());
  }

  private List<FileRef> restoreThroughHolders(List<FileRef> files, Set<String> late) {
    Map<String, List<FileRef>> byFirstHolder = new TreeMap<>();
    Set<String> holders = new HashSet<>();
    for (FileRef file : files) {
      holders.addAll(file.holders());
      String first = file.holders().isEmpty() ? nodes.self() : file.holders().getFirst();
      byFirstHolder.computeIfAbsent(first, _ -> new ArrayList<>()).add(file);
    }
    // A delegate would wait for the late ones again.
    if (holders.size() <= RollCaller.DIRECT_NODES || !late.isEmpty()) {
      return restoreHere(files, late);
    }
    List<List<FileRef>> shares =
        byFirstHolder.values().stream()
            .flatMap(List::stream)
            .gather(Gatherers.windowFixed(Math.ceilDiv(files.size(), RollCaller.DELEGATES)))
            .toList();
    return Parallel.map(shares, RollCaller.DELEGATES, this::delegate).stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the files whose holders changed. The {@code late} holders are not asked again. */
  List<FileRef> restoreHere(List<FileRef> files, Set<String> late) {
    List<FileRef> current = confirmed(files, late);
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
  private List<FileRef> confirmed(List<FileRef> files, Set<String> late) {
    List<FileRef> found =
        glance(files.stream().map(it -> it.heldBy(DiskAudit.except(it.holders(), late))).toList());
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
    return restoreHere(share, Set.of());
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
    byTarget.forEach(
        (target, wanted) ->
            orders.add(new Order(target, wanted, limit(target, wanted, problems.keySet()))));
    return orders;
  }

  /** A target gets little time while another could take its place, and each next one twice that. */
  private Duration limit(String target, List<FileRef> files, Set<String> failed) {
    Duration longest = nodes.isTrusted(target) ? FETCH_LIMIT : FETCH_LIMIT_IF_DOUBTED;
    Set<String> tried = new HashSet<>(failed);
    tried.add(target);
    boolean hasSpare =
        files.stream()
            .map(this::lasting)
            .allMatch(
                it ->
                    it.size() + 1 >= nodes.copies()
                        && nodes.next(target, 0, it, tried).filter(nodes::isTrusted).isPresent());
    Duration brief = patience.plus(copying(files)).multipliedBy(4L << Math.min(failed.size(), 8));
    return hasSpare ? Collections.min(List.of(brief, longest)) : longest;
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
            batch -> fetch(order.target(), batch, order.limit(), failed))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<FileRef> fetch(
      String target, List<FileRef> batch, Duration limit, Map<String, Failure> failed) {
    List<FileRef> gained = new ArrayList<>();
    if (failed.containsKey(target)) {
      return gained;
    }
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
