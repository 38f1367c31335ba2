package org.evenmatch.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.Slowness;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.store.ReplicationPlanner.Order;
import org.evenmatch.store.ReplicationPlanner.Pending;

/**
 * The leader's duty of carrying out what {@link ReplicationPlanner} decides. A node has one urgent
 * and one routine order at most, and neither waits for the other.
 *
 * <p>While a commit waits for files, or a data set is followed and so one soon will, healing is in
 * a <i>hurry</i>: a node that is down gets no grace, a silent one is healed before it counts as
 * down, and all orders are urgent.
 */
final class ReplicationMonitor {
  static final Duration ORDER_LIMIT = Duration.ofSeconds(60);

  /**
   * A node that is back within this time, as after a restart, causes no routine copying. Nor does
   * one that has stopped cleanly, for as long as it rests.
   */
  static final Duration GRACE = Duration.ofSeconds(5);

  /**
   * An endangered file goes to the next node at once so many times. After that the fault is
   * probably the file's, which must not keep all nodes busy for ever.
   */
  static final int URGENT_RETRIES = 4;

  /** A node that holds nothing is healed after so much silence. */
  private static final Duration SILENCE = Duration.ofMillis(1500);

  private static final int HEALED_BYTES_PER_NANO = 2;
  private static final int NODES_PER_SILENT_ONE = 20;

  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration URGENT_TICK = Duration.ofMillis(10);
  private static final Duration IDLE_GAP = Duration.ofMillis(500);
  private static final Duration LONGEST_GAP = Duration.ofSeconds(10);

  /** The least time between two searches for files to move. */
  private static final Duration SURVEY_GAP = Duration.ofSeconds(1);

  /** Those searches get a hundredth of the leader's time at most. */
  private static final int SURVEY_REST_FACTOR = 100;

  /**
   * Listing the crowded files reads the whole table, so a list that has some left lasts so long.
   */
  private static final Duration LISTING_GAP = Duration.ofMinutes(1);

  /** A node is idle from an order's end to the next plan, so an order should last far longer. */
  private static final int BATCHES_PER_ORDER = 8;

  private record Plan(List<Order> orders, boolean busy) {}

  private record Roster(List<String> takers, long up, Set<String> absent) {}

  private record Survey(
      ReplicationPlanner planner, List<FileRef> unsettled, Set<String> inherited) {}

  private final Cluster cluster;
  private final StoreNodes nodes;
  private final Rpc rpc;
  private final Supplier<Set<String>> restoring;
  private final Supplier<Map<String, Duration>> absent;
  private final AwaitedFiles commits;
  private final OrderTracker urgent;
  private final OrderTracker routine;
  private final Map<String, Long> absentSince = new HashMap<>();
  private final Map<String, String> leaving = new HashMap<>();
  private final Set<String> crowded = new LinkedHashSet<>();
  private long listedAt;
  private OptionalLong surveyDueAt = OptionalLong.empty();

  /**
   * It leaves alone the files that a commit is {@code restoring}.
   *
   * @param absent the nodes that have just missed a roll call, and for how long each has been
   *     silent
   */
  ReplicationMonitor(
      Cluster cluster,
      StoreNodes nodes,
      Rpc rpc,
      Supplier<Set<String>> restoring,
      Supplier<Map<String, Duration>> absent,
      AwaitedFiles commits) {
    this.absent = absent;
    this.commits = commits;
    this.restoring = restoring;
    this.cluster = cluster;
    this.nodes = nodes;
    this.rpc = rpc;
    urgent = new OrderTracker(nodes, URGENT_RETRIES);
    routine = new OrderTracker(nodes, 0);
  }

  /** Heals until the thread is interrupted. */
  void run(Leadership leadership) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Runnable turn =
          () -> {
            Roster roster = roster();
            long start = System.nanoTime();
            step(leadership, threads, start);
            pause(Duration.ofNanos(System.nanoTime() - start), roster);
          };
      commits.servedBy(() -> Retry.repeat("healing", Duration.ZERO, turn));
      threads.shutdownNow();
    }
  }

  /** Notes the orders that have ended, and sends new ones without waiting for their answers. */
  void step(Leadership leadership, ExecutorService threads, long now) {
    List<AwaitedFiles.Request> requests = commits.take();
    Set<String> taken = restoring.get();
    Pending hurried = urgent.update(now).with(taken);
    Pending usual = routine.update(now).with(taken);
    boolean inHurry = !requests.isEmpty() || leadership.read(ReplicationMonitor::isFollowing);
    List<Peer> peers = inHurry ? withSilentDown(cluster.storage(), leadership) : cluster.storage();
    Copysets copysets = nodes.copysets();
    if (inHurry) {
      Survey survey =
          leadership.read(
              state -> {
                ReplicationPlanner planner =
                    new ReplicationPlanner(state.files().locations(), peers, copysets);
                List<FileRef> unsettled = planner.unsettled();
                return new Survey(planner, unsettled, ofNextRounds(state, unsettled));
              });
      if (hurry(survey, requests, peers, urgent.hedging(hurried).with(taken), threads, now)) {
        return;
      }
    }
    Plan plan =
        leadership.read(
            state -> {
              ReplicationPlanner planner =
                  new ReplicationPlanner(state.files().locations(), peers, copysets, leaving);
              Set<String> awaited = awaited(planner, peers, now);
              List<Order> orders = new ArrayList<>(planner.plan(awaited, hurried, usual));
              if (urgent.isIdle() && orders.stream().allMatch(Order::trim)) {
                boolean calm = orders.isEmpty() && routine.isIdle() && awaited.isEmpty();
                orders.addAll(improve(planner, usual, calm && mayBalance(state), now));
              }
              return new Plan(orders, state.files().hasOpenOwners());
            });
    start(plan, threads);
  }

  static boolean isFollowing(ClusterState state) {
    return state.orders().all().values().stream().anyMatch(order -> !order.live().isEmpty());
  }

  /** The names of those that the next rounds will probably keep: all but those of users' runs. */
  private static Set<String> ofNextRounds(ClusterState state, List<FileRef> files) {
    if (files.isEmpty() || !isFollowing(state)) {
      return Set.of();
    }
    List<String> own =
        state.runs().all().stream()
            .map(RunInfo::id)
            .filter(id -> OwnJobs.isOwn(state.runs().get(id)))
            .toList();
    return files.stream()
        .map(FileRef::name)
        .filter(
            name ->
                state.runs().find(FileNames.owner(name)).isEmpty()
                    || state.files().newToReferences(List.of(name)).isEmpty()
                    || own.stream().anyMatch(run -> state.files().keeps(run, name)))
        .collect(Collectors.toSet());
  }

  /**
   * No round commits while a holder is silent, and the detector's verdict takes seconds more. So a
   * node that misses the roll is healed once its heartbeats are late too, or once it has cost about
   * as much time as healing it would. A mistake costs only spare copies. Many silent nodes suggest
   * overload, which copying would add to.
   */
  private List<Peer> withSilentDown(List<Peer> peers, Leadership leadership) {
    Map<String, Duration> missed = absent.get();
    Set<String> silent = new HashSet<>();
    for (Peer peer : peers) {
      String id = peer.member().id();
      Duration silence = missed.get(id);
      if (silence != null && peer.up()) {
        long bytes = leadership.read(state -> state.files().locations().bytesOn(id));
        if (peer.slow() == Slowness.ANSWERS
            || silence.compareTo(SILENCE.plusNanos(bytes / HEALED_BYTES_PER_NANO)) >= 0) {
          silent.add(id);
        }
      }
    }
    return silent.size() > Math.max(cluster.tolerate(), peers.size() / NODES_PER_SILENT_ONE)
        ? peers
        : peers.stream()
            .map(it -> silent.contains(it.member().id()) ? it.with(false, it.departure()) : it)
            .toList();
  }

  /** Plans without the state's lock, and returns whether urgent orders are out. */
  private boolean hurry(
      Survey survey,
      List<AwaitedFiles.Request> requests,
      List<Peer> peers,
      Pending hurried,
      ExecutorService threads,
      long now) {
    ReplicationPlanner planner = survey.planner();
    Set<String> awaited = awaited(planner, peers, now);
    peers.stream()
        .filter(peer -> !peer.up() && !peer.resting())
        .forEach(peer -> awaited.remove(peer.member().id()));
    List<FileRef> lacking = planner.lacking(survey.unsettled(), awaited, hurried);
    Predicate<String> wanted =
        name ->
            survey.inherited().contains(name)
                || requests.stream().anyMatch(it -> it.names().contains(name));
    if (requests.isEmpty() && lacking.stream().map(FileRef::name).noneMatch(wanted)) {
      wanted = _ -> true;
    }
    start(new Plan(planner.hurry(lacking, awaited, wanted, hurried), false), threads);
    for (AwaitedFiles.Request request : requests) {
      if (urgent.isIdle()
          || lacking.stream().noneMatch(it -> request.names().contains(it.name()))) {
        request.done().complete(true);
      }
    }
    return !urgent.isIdle();
  }

  private void start(Plan plan, ExecutorService threads) {
    for (Order order : plan.orders()) {
      boolean gently = plan.busy() && !order.urgent();
      List<List<FileRef>> batches =
          StoreOperations.batches(order.files()).stream()
              .limit(gently || order.trim() ? 1 : BATCHES_PER_ORDER)
              .toList();
      (order.urgent() ? urgent : routine)
          .start(
              order.node(),
              batches.stream().flatMap(List::stream).toList(),
              () -> threads.submit(() -> sendAll(order, batches, gently)));
    }
  }

  /**
   * Planning gets a twentieth of the time, and a fifth while an urgent order or a silent node may
   * become overdue. It gets up to half when a node comes or goes, an urgent order ends or a commit
   * asks, as an endangered file may then be waiting.
   */
  private void pause(Duration planning, Roster roster) {
    long start = System.nanoTime();
    boolean calm = urgent.isIdle() && roster.absent().isEmpty();
    Duration least = calm && routine.isIdle() ? IDLE_GAP : TICK;
    long gap =
        Math.clamp((calm ? 20 : 5) * planning.toNanos(), least.toNanos(), LONGEST_GAP.toNanos());
    do {
      Threads.sleep(urgent.isIdle() ? TICK : URGENT_TICK);
    } while (System.nanoTime() - start < gap
        && !(Threads.passed(planning, start)
            && (urgent.hasAnswer() || commits.hasNews() || !roster.equals(roster()))));
  }

  private Roster roster() {
    long up = cluster.peers().stream().filter(Peer::up).count();
    return new Roster(nodes.takers(), up, absent.get().keySet());
  }

  private Set<String> awaited(ReplicationPlanner planner, List<Peer> peers, long now) {
    absentSince.keySet().removeIf(id -> !nodes.isMember(id));
    Set<String> awaited = new HashSet<>();
    for (Peer peer : peers) {
      String id = peer.member().id();
      if (planner.isLive(id)) {
        absentSince.remove(id);
      } else if (now - absentSince.computeIfAbsent(id, _ -> now) < GRACE.toNanos()
          || peer.resting()) {
        awaited.add(id);
      }
    }
    return awaited;
  }

  /** Once no file lacks a copy, files go to the zones that they lack, and then to emptier nodes. */
  private List<Order> improve(
      ReplicationPlanner planner, Pending usual, boolean balance, long now) {
    long start = System.nanoTime();
    boolean due = now - surveyDueAt.orElse(now) >= 0;
    if (due && (crowded.isEmpty() || now - listedAt > LISTING_GAP.toNanos())) {
      listedAt = now;
      crowded.addAll(planner.crowded());
    }
    List<Order> orders = planner.spread(crowded, usual);
    if (due && balance && orders.isEmpty()) {
      orders = planner.balance(usual);
      if (!orders.isEmpty()) {
        // The next round may follow as soon as this one has ended.
        start = System.nanoTime();
      }
    }
    if (due) {
      long rest = SURVEY_REST_FACTOR * (System.nanoTime() - start);
      surveyDueAt =
          OptionalLong.of(now + Math.clamp(rest, SURVEY_GAP.toNanos(), LONGEST_GAP.toNanos()));
    }
    return orders;
  }

  /**
   * A long run's working files would distort the shares, and moves would take its time. Small runs
   * log no steps, and may follow each other all day.
   */
  private static boolean mayBalance(ClusterState state) {
    return state.runs().unfinished().stream().noneMatch(id -> state.runs().get(id).hasSteps())
        && !state.recoveryMayBeUndone();
  }

  private List<String> sendAll(Order order, List<List<FileRef>> batches, boolean gently) {
    return Parallel.map(
            batches, StoreOperations.BATCHES_AT_ONCE, batch -> send(order, batch, gently))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<String> send(Order order, List<FileRef> files, boolean gently) {
    String address = nodes.address(order.node());
    return order.trim()
        ? rpc.call(address, StoreOperations.TRIM, new StoreOperations.Batch(files), ORDER_LIMIT)
            .names()
        : rpc.call(
                address,
                StoreOperations.FETCH,
                new StoreOperations.Fetch(order.node(), files, gently),
                ORDER_LIMIT)
            .names();
  }
}
