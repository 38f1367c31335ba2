package org.evenmatch.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.schedule.TaskPlan;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Task;
import org.junit.jupiter.api.Test;

class RoutingTest {
  private static final int EACH = 3;

  @Test
  void aGridGivesEveryConsumerEveryProducerOnceAndInOrder() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      List<FlowContext.Worker> workers = workers(1 + random.nextInt(40), random);
      List<TaskPlan> producers = producers(1 + random.nextInt(100), workers);
      int consumers = 1 + random.nextInt(100);
      Routing.Grid grid = new Routing("s", producers, workers, consumers, EACH).grid();
      // A new leader may find fewer workers than the grid was made for.
      List<FlowContext.Worker> left =
          workers.subList(random.nextInt(workers.size()), workers.size());
      Routing replay = new Routing("s", producers, left, consumers, EACH);
      List<Task<Boolean>> relays = replay.relays(grid);
      List<FlowContext.Route> routes = replay.through(grid, "relay");
      assertThat(routes).hasSize(consumers);
      for (int consumer = 0; consumer < consumers; consumer++) {
        Input input = routes.get(consumer).input();
        assertThat(List.of(input.firstPartition(), input.endPartition()))
            .containsExactly(consumer * EACH, (consumer + 1) * EACH);
        int next = 0;
        for (Task<Boolean> relay : relays.subList(input.firstTask(), input.endTask())) {
          Input hop = relay.inputs().getFirst();
          assertThat(hop.firstTask()).isEqualTo(next);
          assertThat(hop.firstPartition()).isLessThanOrEqualTo(input.firstPartition());
          assertThat(hop.endPartition()).isGreaterThanOrEqualTo(input.endPartition());
          next = hop.endTask();
        }
        assertThat(next).isEqualTo(producers.size());
      }
    }
  }

  @Test
  void inAGridAWorkerFetchesFromItsRowAndItsColumnOnly() {
    List<FlowContext.Worker> workers = workers(400, new Random(1));
    List<TaskPlan> producers = producers(2800, workers);
    Routing routing = new Routing("s", producers, workers, 1600, EACH);
    Routing.Grid grid = routing.grid();
    List<Task<Boolean>> relays = routing.relays(grid);
    Map<String, Set<String>> peers = new HashMap<>();
    for (Task<Boolean> relay : relays) {
      Input hop = relay.inputs().getFirst();
      producers
          .subList(hop.firstTask(), hop.endTask())
          .forEach(
              source ->
                  peers.computeIfAbsent(relay.worker(), _ -> new HashSet<>()).add(source.worker()));
    }
    for (FlowContext.Route route : routing.through(grid, "relay")) {
      relays
          .subList(route.input().firstTask(), route.input().endTask())
          .forEach(source -> peers.get(route.worker()).add(source.worker()));
    }
    assertThat(peers.values()).hasSize(400).allMatch(sources -> sources.size() == 39);
  }

  private static List<FlowContext.Worker> workers(int count, Random random) {
    return IntStream.range(0, count)
        .mapToObj(i -> new FlowContext.Worker("w" + i, "w" + i, 1 + random.nextInt(3), 1))
        .toList();
  }

  private static List<TaskPlan> producers(int count, List<FlowContext.Worker> workers) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new TaskPlan(
                    () -> null, List.of(), workers.get(i * workers.size() / count).id(), 0, 1))
        .toList();
  }
}
