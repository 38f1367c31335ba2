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
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.store.ReplicationPlanner.Order;
import org.evenmatch.store.ReplicationPlanner.Pending;

/**
 * The leader's duty of carrying out what {@link ReplicationPlanner} decides. A node has one urgent
 * and one routine order at most, and neither waits for the other.
 */
final class ReplicationMonitor {
  static final Duration ORDER_LIMIT = Duration.ofSeconds(60);

  /** A node that is back within this time, as after a restart, causes no routine copying. */
  static final Duration GRACE = Duration.ofSeconds(5);

  /**
   * An endangered file goes to the next node at once so many times. After that the fault is
   * probably the file's, which must not keep all nodes busy for ever.
   */
  static final int URGENT_RETRIES = 4;

  private static final Duration TICK = Duration.ofMillis(100);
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

  private record Plan(List<Order> orders, boolean busy) {}

  private final Cluster cluster;
  private final StoreNodes nodes;
  private final Rpc rpc;
  private final OrderTracker urgent;
  private final OrderTracker routine;
  private final Map<String, Long> absentSince = new HashMap<>();
  private final Map<String, String> leaving = new HashMap<>();
  private final Set<String> crowded = new LinkedHashSet<>();
  private long listedAt;
  private OptionalLong surveyDueAt = OptionalLong.empty();

  ReplicationMonitor(Cluster cluster, StoreNodes nodes, Rpc rpc) {
    this.cluster = cluster;
    this.nodes = nodes;
    this.rpc = rpc;
    urgent = new OrderTracker(nodes, URGENT_RETRIES);
    routine = new OrderTracker(nodes, 0);
  }

  /** Heals until the thread is interrupted. */
  void run(Leadership leadership) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Retry.repeat(
          "healing",
          Duration.ZERO,
          () -> {
            List<String> takers = nodes.takers();
            long start = System.nanoTime();
            step(leadership, threads, start);
            pause(Duration.ofNanos(System.nanoTime() - start), takers);
          });
      threads.shutdownNow();
    }
  }

  /** Notes the orders that have ended, and sends new ones without waiting for their answers. */
  void step(Leadership leadership, ExecutorService threads, long now) {
    Pending hurried = urgent.update(now);
    Pending usual = routine.update(now);
    List<Peer> peers = cluster.storage();
    Copysets copysets = nodes.copysets();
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
    for (Order order : plan.orders()) {
      List<FileRef> batch = StoreOperations.batches(order.files()).getFirst();
      (order.urgent() ? urgent : routine)
          .start(order.node(), batch, () -> threads.submit(() -> send(order, batch, plan.busy())));
    }
  }

  /**
   * Planning holds the state's lock, so it gets a twentieth of the time. It gets up to half when a
   * node comes or goes or an urgent order ends, as an endangered file may then be waiting.
   */
  private void pause(Duration planning, List<String> takers) {
    long start = System.nanoTime();
    Duration least = urgent.isIdle() && routine.isIdle() ? IDLE_GAP : TICK;
    long gap = Math.clamp(20 * planning.toNanos(), least.toNanos(), LONGEST_GAP.toNanos());
    do {
      Threads.sleep(TICK);
    } while (System.nanoTime() - start < gap
        && !(Threads.passed(planning, start)
            && (urgent.hasAnswer() || !takers.equals(nodes.takers()))));
  }

  private Set<String> awaited(ReplicationPlanner planner, List<Peer> peers, long now) {
    absentSince.keySet().removeIf(id -> !nodes.isMember(id));
    Set<String> awaited = new HashSet<>();
    for (Peer peer : peers) {
      String id = peer.member().id();
      if (planner.isLive(id)) {
        absentSince.remove(id);
      } else if (now - absentSince.computeIfAbsent(id, _ -> now) < GRACE.toNanos()) {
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

  /** A run's working files would distort the shares, and moves would take its time. */
  private static boolean mayBalance(ClusterState state) {
    return state.runs().unfinished().isEmpty() && !state.recoveryMayBeUndone();
  }

  private List<String> send(Order order, List<FileRef> files, boolean busy) {
    String address = nodes.address(order.node());
    return order.trim()
        ? rpc.call(address, StoreOperations.TRIM, new StoreOperations.Batch(files), ORDER_LIMIT)
            .names()
        : rpc.call(
                address,
                StoreOperations.FETCH,
                new StoreOperations.Fetch(order.node(), files, busy && !order.urgent()),
                ORDER_LIMIT)
            .names();
  }
}
