package org.evenmatch.store;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.evenmatch.files.FileRef;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The orders of one priority that are out, one for each node at most, and the nodes and files that
 * rest because an order failed. One thread uses it.
 */
final class OrderTracker {
  private static final Logger LOG = LoggerFactory.getLogger(OrderTracker.class);

  private static final Duration FIRST_REST = Duration.ofSeconds(1);
  private static final int MAX_DOUBLINGS = 5;

  /** Failures are forgotten so long after the last rest has ended, but not during an order. */
  private static final Duration MEMORY = Duration.ofMinutes(1);

  /** An order is late after this, and the time that its bytes take at 5 MB/s. */
  private static final Duration LATE = Duration.ofSeconds(1);

  private static final long LATE_NANOS_PER_BYTE = 200;

  /** The last quarter of orders is late after this, and twice the time that most have taken. */
  private static final Duration STRAGGLING = Duration.ofMillis(250);

  private static final int ENDED_PER_STRAGGLER = 3;
  private static final int TIMES_KEPT = 1024;
  private static final int MOST_ORDERS_OF_A_FILE = 3;

  private record Running(List<FileRef> files, Future<List<String>> done, long sentAt) {}

  private record Setback(int failures, long until) {}

  private final StoreNodes nodes;
  private final int promptRetries;
  private final Map<String, Running> running = new HashMap<>();
  private final Map<String, Setback> setbacks = new HashMap<>();

  /** Kept by file, as a node's setback may be forgotten before all other nodes have had a try. */
  private final Map<String, List<String>> refusers = new HashMap<>();

  /** The nanoseconds that the latest orders took, since none was out. */
  private final Deque<Long> times = new ArrayDeque<>();

  private long updatedAt;

  /** A file starts to rest once it has failed more often than {@code promptRetries}. */
  OrderTracker(StoreNodes nodes, int promptRetries) {
    this.nodes = nodes;
    this.promptRetries = promptRetries;
  }

  /** Sends an order unless the node has one. Its answer names the files that succeeded. */
  void start(String node, List<FileRef> files, Supplier<Future<List<String>>> send) {
    running.computeIfAbsent(node, _ -> new Running(files, send.get(), updatedAt));
  }

  boolean isIdle() {
    return running.isEmpty();
  }

  boolean hasAnswer() {
    return running.values().stream().anyMatch(order -> order.done().isDone());
  }

  /** Notes the orders that have ended, gives up those of nodes that are down, and sums up. */
  ReplicationPlanner.Pending update(long now) {
    updatedAt = now;
    Set<String> underWay = new HashSet<>();
    for (String node : List.copyOf(running.keySet())) {
      Running order = Objects.requireNonNull(running.get(node));
      if (order.done().isDone() || !nodes.isUp(node)) {
        running.remove(node);
        end(node, order, now);
      } else {
        underWay.add(node);
        underWay.addAll(StoreOperations.names(order.files()));
      }
    }
    if (running.isEmpty()) {
      times.clear();
    }
    setbacks
        .entrySet()
        .removeIf(
            it ->
                !underWay.contains(it.getKey()) && now - it.getValue().until() > MEMORY.toNanos());
    refusers.keySet().retainAll(setbacks.keySet());
    Set<String> resting = new HashSet<>();
    setbacks.forEach(
        (nodeOrFile, setback) -> {
          if (setback.until() - now > 0) {
            resting.add(nodeOrFile);
          }
        });
    return new ReplicationPlanner.Pending(underWay, resting, new HashMap<>(refusers));
  }

  /**
   * The answer of {@link #update}, but a file whose orders are all late is free for one more. Their
   * targets and sources count as its refusers, since either may be the slow one.
   */
  ReplicationPlanner.Pending hedging(ReplicationPlanner.Pending pending) {
    long straggling =
        times.size() < ENDED_PER_STRAGGLER * Math.max(1, running.size())
            ? Long.MAX_VALUE
            : STRAGGLING.toNanos()
                + 2 * times.stream().sorted().skip(times.size() / 2).findFirst().orElseThrow();
    Set<String> underWay = new HashSet<>(running.keySet());
    Map<String, Integer> lateOrders = new HashMap<>();
    Map<String, List<String>> slow = new HashMap<>(pending.refusers());
    running.forEach(
        (node, order) -> {
          long late = LATE.toNanos() + LATE_NANOS_PER_BYTE * StoreOperations.weight(order.files());
          for (FileRef file : order.files()) {
            if (updatedAt - order.sentAt() < Math.min(late, straggling)
                || lateOrders.merge(file.name(), 1, Integer::sum) >= MOST_ORDERS_OF_A_FILE) {
              underWay.add(file.name());
            } else {
              List<String> all = new ArrayList<>(slow.getOrDefault(file.name(), List.of()));
              all.add(node);
              all.addAll(file.holders());
              slow.put(file.name(), all);
            }
          }
        });
    return new ReplicationPlanner.Pending(underWay, pending.resting(), slow);
  }

  private void end(String node, Running order, long now) {
    Future<List<String>> done = order.done();
    done.cancel(true);
    List<String> succeeded = List.of();
    if (done.state() == Future.State.SUCCESS) {
      succeeded = done.resultNow();
      setbacks.remove(node);
      times.addLast(now - order.sentAt());
      if (times.size() > TIMES_KEPT) {
        times.removeFirst();
      }
    } else if (done.state() == Future.State.FAILED) {
      LOG.warn("Healing on {} failed: {}", nodes.name(node), done.exceptionNow().getMessage());
      // A node rests longer than its files, so that they are next offered to another.
      setBack(node, 0, FIRST_REST.multipliedBy(2), now);
      order.files().forEach(file -> noteRefusal(node, file.name()));
    }
    DiskAudit.except(StoreOperations.names(order.files()), succeeded)
        .forEach(name -> setBack(name, promptRetries, FIRST_REST, now));
  }

  private void noteRefusal(String node, String file) {
    List<String> inTurn = new ArrayList<>(refusers.getOrDefault(file, List.of()));
    inTurn.remove(node);
    inTurn.add(node);
    refusers.put(file, inTurn);
  }

  private void setBack(String nodeOrFile, int withoutRest, Duration firstRest, long now) {
    Setback last = setbacks.get(nodeOrFile);
    int earlier = last == null ? 0 : Math.min(last.failures(), withoutRest + MAX_DOUBLINGS);
    long rest = earlier < withoutRest ? 0 : firstRest.toNanos() << (earlier - withoutRest);
    setbacks.put(nodeOrFile, new Setback(earlier + 1, now + rest));
  }
}
