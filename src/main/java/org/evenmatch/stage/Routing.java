package org.evenmatch.stage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.base.Trial;
import org.evenmatch.schedule.TaskPlan;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Task;

/**
 * Lays out an all-to-all exchange. In the direct design every consumer fetches from every producer.
 * In a grid, workers stand in rows and columns: the relay at a row and a column fetches the
 * column's partitions from the row's producers, and consumers fetch from the relays of their own
 * column. Each byte then travels twice, but a node has 2 * sqrt(N) peers and not N.
 */
final class Routing {
  /** The system property that forces a design: {@code direct} or {@code grid}. */
  static final String DESIGN = "evenmatch.exchange";

  /** A relay's cost as a share of that of the producers whose records it moves. */
  private static final double RELAY_COST = 0.5;

  /** A row's producers are relayed in this many parts, so that a slow worker can be helped. */
  private static final int PARTS_A_ROW = 4;

  /**
   * The shape of a grid.
   *
   * @param partStarts where each part of a row starts among the producers, and where the last ends
   * @param columnStarts likewise for the columns, among the consumers
   */
  record Grid(int[] partStarts, int[] rowOfPart, int[] columnStarts) {
    int parts() {
      return rowOfPart.length;
    }

    int columns() {
      return columnStarts.length - 1;
    }
  }

  private final String stage;
  private final List<TaskPlan> producers;
  private final List<FlowContext.Worker> workers;
  private final int consumers;
  private final int each;

  Routing(
      String stage,
      List<TaskPlan> producers,
      List<FlowContext.Worker> workers,
      int consumers,
      int each) {
    this.stage = stage;
    this.producers = producers;
    this.workers = workers;
    this.consumers = consumers;
    this.each = each;
  }

  boolean prefersGrid() {
    String design = System.getProperty(DESIGN, Trial.get("grid", 0) > 0 ? "grid" : "direct");
    return design.equals("grid") && !producers.isEmpty() && consumers > 0;
  }

  List<FlowContext.Route> direct() {
    return routes(stage, 0, producers.size(), 0, consumers, workers);
  }

  Grid grid() {
    List<FlowContext.Worker> order = inProducerOrder();
    int width = Math.min(consumers, (int) Math.ceil(Math.sqrt(order.size())));
    int partWidth = Math.ceilDiv(width, PARTS_A_ROW);
    IntArrayList partStarts = new IntArrayList();
    IntArrayList rowOfPart = new IntArrayList();
    Set<String> seen = new HashSet<>();
    for (int task = 0; task < producers.size(); task++) {
      if (seen.add(producers.get(task).worker()) && (seen.size() - 1) % width % partWidth == 0) {
        partStarts.add(task);
        rowOfPart.add((seen.size() - 1) / width);
      }
    }
    partStarts.add(producers.size());
    int[] columnStarts = new int[width + 1];
    long threads = threads(order);
    long before = 0;
    for (int column = 0; column < width; column++) {
      before += threads(column(order, column, width));
      columnStarts[column + 1] = (int) (before * consumers / threads);
    }
    return new Grid(partStarts.toIntArray(), rowOfPart.toIntArray(), columnStarts);
  }

  /** The relay tasks, column by column. */
  List<Task<Boolean>> relays(Grid grid) {
    List<FlowContext.Worker> order = inProducerOrder();
    double[] partCost = new double[grid.parts()];
    Arrays.setAll(
        partCost,
        part ->
            producers.subList(grid.partStarts[part], grid.partStarts[part + 1]).stream()
                .mapToDouble(TaskPlan::cost)
                .sum());
    List<Task<Boolean>> relays = new ArrayList<>();
    for (int column = 0; column < grid.columns(); column++) {
      int first = grid.columnStarts[column] * each;
      int end = grid.columnStarts[column + 1] * each;
      for (int part = 0; part < grid.parts(); part++) {
        int rowStart = grid.rowOfPart[part] * grid.columns() % order.size();
        String worker = order.get(rowStart + column % (order.size() - rowStart)).id();
        Input input =
            new Input(stage, grid.partStarts[part], grid.partStarts[part + 1], first, end);
        double cost = RELAY_COST * partCost[part] / grid.columns();
        relays.add(new Task<>(new RelayWork(), List.of(input), worker, 0, cost));
      }
    }
    return relays;
  }

  List<FlowContext.Route> through(Grid grid, String relays) {
    List<FlowContext.Worker> order = inProducerOrder();
    List<FlowContext.Route> routes = new ArrayList<>();
    for (int column = 0; column < grid.columns(); column++) {
      routes.addAll(
          routes(
              relays,
              column * grid.parts(),
              (column + 1) * grid.parts(),
              grid.columnStarts[column],
              grid.columnStarts[column + 1],
              column(order, column, grid.columns())));
    }
    return routes;
  }

  /** Spreads some consumers evenly over the threads of some workers. */
  private List<FlowContext.Route> routes(
      String source,
      int firstTask,
      int endTask,
      int first,
      int end,
      List<FlowContext.Worker> among) {
    List<String> threads =
        among.stream().flatMap(w -> Collections.nCopies(w.threads(), w.id()).stream()).toList();
    return IntStream.range(first, end)
        .mapToObj(
            c ->
                new FlowContext.Route(
                    new Input(source, firstTask, endTask, c * each, (c + 1) * each),
                    threads.get((int) ((long) (c - first) * threads.size() / (end - first)))))
        .toList();
  }

  /** The workers in the order of their producer tasks, so that a row's tasks are adjacent. */
  private List<FlowContext.Worker> inProducerOrder() {
    Map<String, Integer> firstTask = new HashMap<>();
    producers.forEach(task -> firstTask.putIfAbsent(task.worker(), firstTask.size()));
    return workers.stream()
        .sorted(Comparator.comparingInt(w -> firstTask.getOrDefault(w.id(), Integer.MAX_VALUE)))
        .toList();
  }

  private static List<FlowContext.Worker> column(
      List<FlowContext.Worker> order, int column, int width) {
    return IntStream.iterate(column % order.size(), i -> i < order.size(), i -> i + width)
        .mapToObj(order::get)
        .toList();
  }

  private static long threads(List<FlowContext.Worker> workers) {
    return workers.stream().mapToLong(FlowContext.Worker::threads).sum();
  }
}
