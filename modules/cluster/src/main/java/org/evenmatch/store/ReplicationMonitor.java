package org.evenmatch.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.rpc.Rpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's duty of carrying out what {@link ReplicationPlanner} decides, one order per node at
 * a time.
 */
final class ReplicationMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicationMonitor.class);

  /** A node that is back within this time, as after a restart, causes no copying. */
  private static final Duration GRACE = Duration.ofSeconds(5);

  private static final Duration TICK = Duration.ofMillis(500);
  static final Duration ORDER_LIMIT = Duration.ofSeconds(60);
  private static final Duration FIRST_RETRY = Duration.ofSeconds(1);
  private static final int MAX_DOUBLINGS = 5;
  private static final Duration SURVEY_GAP = Duration.ofMinutes(1);

  private record Plan(List<ReplicationPlanner.Order> orders, boolean busy) {}

  private record Running(List<FileRef> files, Future<List<String>> done) {}

  private record Setback(int count, long until) {}

  private final Cluster cluster;
  private final StoreNodes nodes;
  private final Rpc rpc;
  private final Map<String, Long> absentSince = new HashMap<>();
  private final Map<String, Running> running = new HashMap<>();
  private final Map<String, Setback> setbacks = new HashMap<>();
  private Set<String> zones = Set.of();
  private Set<String> crowded = new LinkedHashSet<>();
  private long surveyedAt;

  ReplicationMonitor(Cluster cluster, StoreNodes nodes, Rpc rpc) {
    this.cluster = cluster;
    this.nodes = nodes;
    this.rpc = rpc;
  }

  /** Heals until the thread is interrupted. */
  void run(Leadership leadership) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Retry.repeat("healing", Duration.ZERO, () -> step(leadership, threads));
      threads.shutdownNow();
    }
  }

  private void step(Leadership leadership, ExecutorService threads) {
    reap();
    long start = System.nanoTime();
    List<Peer> peers = cluster.peers();
    Copysets copysets = nodes.copysets();
    Plan plan = leadership.read(state -> plan(state.files(), peers, copysets, start));
    long took = System.nanoTime() - start;
    for (ReplicationPlanner.Order order : plan.orders()) {
      List<FileRef> batch = StoreOperations.batches(order.files()).getFirst();
      running.computeIfAbsent(
          order.node(),
          _ -> new Running(batch, threads.submit(() -> send(order, batch, plan.busy()))));
    }
    // Planning holds the state's lock, so it gets a twentieth of the time at most.
    long gap = running.isEmpty() ? TICK.toNanos() : TICK.toNanos() / 5;
    Threads.sleep(Duration.ofNanos(Math.clamp(20 * took, gap, TimeUnit.SECONDS.toNanos(10))));
  }

  private Plan plan(FileTable table, List<Peer> peers, Copysets copysets, long now) {
    ReplicationPlanner planner = new ReplicationPlanner(table, peers, copysets);
    Set<String> awaited = new HashSet<>();
    for (Peer peer : peers) {
      String id = peer.member().id();
      if (planner.isLive(id)) {
        absentSince.remove(id);
      } else if (now - absentSince.computeIfAbsent(id, _ -> now) < GRACE.toNanos()) {
        awaited.add(id);
      }
    }
    setbacks.values().removeIf(setback -> now - setback.until() > ORDER_LIMIT.toNanos());
    Set<String> resting = new HashSet<>(setbacks.keySet());
    resting.removeIf(key -> Objects.requireNonNull(setbacks.get(key)).until() - now < 0);
    Set<String> underWay = new HashSet<>(resting);
    running.values().forEach(order -> underWay.addAll(StoreOperations.names(order.files())));
    List<ReplicationPlanner.Order> orders =
        new ArrayList<>(planner.plan(awaited, resting, underWay));
    if (orders.stream().allMatch(ReplicationPlanner.Order::trim)) {
      survey(planner, now);
      orders.addAll(planner.spread(crowded, resting, underWay));
    }
    return new Plan(orders, table.hasOpenOwners());
  }

  /** Looks for files in too few zones when the zones have changed, and now and then. */
  private void survey(ReplicationPlanner planner, long now) {
    Set<String> present = planner.zones();
    if (!present.equals(zones) || now - surveyedAt > SURVEY_GAP.toNanos()) {
      zones = present;
      surveyedAt = now;
      crowded = new LinkedHashSet<>(planner.crowded());
    }
  }

  private List<String> send(ReplicationPlanner.Order order, List<FileRef> files, boolean busy) {
    String address = nodes.address(order.node());
    return order.trim()
        ? rpc.call(address, StoreOperations.TRIM, new StoreOperations.Batch(files), ORDER_LIMIT)
            .names()
        : rpc.call(
                address,
                StoreOperations.FETCH,
                new StoreOperations.Fetch(
                    order.node(), nodes.move(), files, busy && !order.urgent()),
                ORDER_LIMIT)
            .names();
  }

  /** Notes the orders that have ended. What failed, be it a file or a node, rests for a while. */
  private void reap() {
    for (String node : List.copyOf(running.keySet())) {
      Running order = Objects.requireNonNull(running.get(node));
      Future<List<String>> done = order.done();
      if (!done.isDone() && nodes.isUp(node)) {
        continue;
      }
      running.remove(node);
      done.cancel(true);
      List<String> succeeded = List.of();
      if (done.state() == Future.State.SUCCESS) {
        succeeded = done.resultNow();
        setbacks.remove(node);
      } else if (done.state() == Future.State.FAILED) {
        LOG.warn("Healing on {} failed: {}", nodes.name(node), done.exceptionNow().getMessage());
        setBack(node, 2);
      }
      DiskAudit.except(StoreOperations.names(order.files()), succeeded)
          .forEach(name -> setBack(name, 1));
    }
  }

  /** A node rests longer than its files, so that they are next offered to another. */
  private void setBack(String nodeOrFile, int factor) {
    Setback last = setbacks.get(nodeOrFile);
    int count = last == null ? 0 : Math.min(last.count() + 1, MAX_DOUBLINGS);
    long rest = factor * (FIRST_RETRY.toNanos() << count);
    setbacks.put(nodeOrFile, new Setback(count, System.nanoTime() + rest));
  }
}
