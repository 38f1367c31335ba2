package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.store.StoreFixture.bytes;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.FileLocations;
import org.evenmatch.store.ReplicationPlanner.Order;
import org.evenmatch.store.ReplicationPlanner.Pending;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicationPlannerTest {
  @Test
  void everyFileInTwoZonesIsSentToTheOnlyNodeOfAThird(@TempDir Path root) {
    try (StoreFixture fixture = new StoreFixture(root, 3, false)) {
      fixture.zones.putAll(Map.of("n3", "east", "n4", "east", "n5", "east", "n6", "west"));
      List.of("n3", "n4", "n5").forEach(fixture::start);
      List<FileRef> files =
          IntStream.range(0, 24)
              .mapToObj(i -> fixture.adopt(fixture.save("n" + i % 6, bytes(9))))
              .toList();
      fixture.auditAll();
      assertThat(spread(fixture)).isEmpty();

      fixture.start("n6");
      fixture.auditAll();

      List<Order> orders = spread(fixture);
      assertThat(orders).extracting(Order::node).containsExactly("n6");
      assertThat(orders.getFirst().files()).containsExactlyInAnyOrderElementsOf(files);
    }
  }

  @Test
  void aHolderThatStaysDownDoesNotKeepAFileInTooFewZones(@TempDir Path root) {
    try (StoreFixture fixture = new StoreFixture(root, 4, false)) {
      fixture.auditAll();
      FileRef file = fixture.adopt(fixture.save("n0", bytes(9)));
      fixture.store(fixture.outsider(file)).replicas().fetch(List.of(file), false);
      fixture.kill(file.holders().getLast());
      fixture.zones.put("n4", "west");
      fixture.start("n4");
      fixture.auditAll();
      assertThat(spread(fixture)).extracting(Order::node).containsExactly("n4");
    }
  }

  @Test
  void aFileWithASpareCopyIsNotedAsCrowdedButWaitsForItsTrim(@TempDir Path root) {
    try (StoreFixture fixture = new StoreFixture(root, 4, false)) {
      FileRef file = fixture.adopt(fixture.save("n0", bytes(9)));
      fixture.store(fixture.outsider(file)).replicas().fetch(List.of(file), false);
      fixture.zones.put("n4", "west");
      fixture.start("n4");
      fixture.auditAll();
      List<Peer> peers = fixture.peers();
      List<String> crowded =
          fixture.cluster.read(state -> planner(state.files().locations(), peers).crowded());
      assertThat(crowded).containsExactly(file.name());
      assertThat(spread(fixture)).isEmpty();
    }
  }

  @Test
  void aFileThatNodesRefuseIsOfferedToEachInTurn(@TempDir Path root) {
    try (StoreFixture fixture = new StoreFixture(root, 3, false)) {
      FileRef file = fixture.adopt(fixture.save("n0", bytes(9)));
      List<String> others = IntStream.range(3, 10).mapToObj(i -> "n" + i).toList();
      others.forEach(node -> fixture.zones.put(node, "west"));
      others.forEach(fixture::start);
      fixture.auditAll();
      assertOfferedInTurn(
          fixture, others, (it, pending) -> it.spread(new HashSet<>(Set.of(file.name())), pending));
      fixture.kill("n1");
      assertOfferedInTurn(
          fixture, others, (it, pending) -> it.plan(Set.of(), Pending.NONE, pending));
      fixture.kill("n2");
      assertOfferedInTurn(
          fixture, others, (it, pending) -> it.plan(Set.of(), pending, Pending.NONE));
    }
  }

  @Test
  void aFileIsOfferedToEachNodeAlthoughEveryOrderHangsUntilItsLimit(@TempDir Path root) {
    try (StoreFixture fixture = new StoreFixture(root, 3, false)) {
      fixture.adopt(fixture.save("n0", bytes(9)));
      List<String> others = List.of("n3", "n4", "n5", "n6");
      others.forEach(fixture::start);
      fixture.auditAll();
      fixture.kill("n1");
      fixture.kill("n2");
      assertOfferedInTurn(
          fixture,
          others,
          ReplicationMonitor.ORDER_LIMIT.plusSeconds(2),
          (it, pending) -> it.plan(Set.of(), pending, Pending.NONE));
    }
  }

  private static void assertOfferedInTurn(
      StoreFixture fixture,
      List<String> nodes,
      BiFunction<ReplicationPlanner, Pending, List<Order>> plan) {
    assertOfferedInTurn(fixture, nodes, Duration.ZERO, plan);
  }

  /** Fails every order after a time, and expects each of three rounds to reach all the nodes. */
  private static void assertOfferedInTurn(
      StoreFixture fixture,
      List<String> nodes,
      Duration hangs,
      BiFunction<ReplicationPlanner, Pending, List<Order>> plan) {
    OrderTracker tracker = new OrderTracker(new StoreNodes(fixture.view("n0")), 0);
    List<Peer> peers = fixture.peers();
    List<String> tried = new ArrayList<>();
    TreeMap<Long, CompletableFuture<List<String>>> failures = new TreeMap<>();
    for (long second = 0; second < 2000; second++) {
      failures
          .headMap(second, true)
          .values()
          .forEach(order -> order.completeExceptionally(Failure.notNow("it takes no file")));
      Pending pending = tracker.update(Duration.ofSeconds(second).toNanos());
      for (Order order :
          fixture.cluster.read(
              state -> plan.apply(planner(state.files().locations(), peers), pending))) {
        tried.add(order.node());
        var answer =
            failures.computeIfAbsent(second + hangs.toSeconds(), _ -> new CompletableFuture<>());
        tracker.start(order.node(), order.files(), () -> answer);
      }
    }
    for (int round = 0; round < 3; round++) {
      assertThat(tried.subList(round * nodes.size(), (round + 1) * nodes.size()))
          .containsExactlyInAnyOrderElementsOf(nodes);
    }
  }

  private static ReplicationPlanner planner(FileLocations table, List<Peer> peers) {
    return new ReplicationPlanner(table, peers, new Copysets(List.of()).updated(peers));
  }

  private static List<Order> spread(StoreFixture fixture) {
    List<Peer> peers = fixture.peers();
    return fixture.cluster.read(
        state -> {
          ReplicationPlanner planner = planner(state.files().locations(), peers);
          return planner.spread(new HashSet<>(planner.crowded()), Pending.NONE);
        });
  }
}
