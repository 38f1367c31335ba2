package org.evenmatch.dataset.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.evenmatch.base.Packed;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.FlowContext;

/** Groups stored files into tasks, several to a compute thread, on workers that hold a copy. */
public final class FileShares {
  private static final int TASKS_PER_THREAD = 4;

  /** The items of one task, and the id of the worker that should run it. */
  public record Share<T>(List<T> items, String worker) {}

  /** The weight that a task aims for, which one heavy item may pass. */
  public record Limits(long least, long most) {}

  /** One worker's tasks, each as the numbers of its items. */
  record Lot(String worker, List<int[]> tasks) {}

  record Layout(List<Lot> lots) implements Packed {}

  private FileShares() {}

  /** Decides the grouping under a name, so that replays agree. A worker's tasks are adjacent. */
  public static <T> List<Share<T>> plan(
      FlowContext flow,
      String name,
      List<T> items,
      Function<T, FileRef> file,
      ToLongFunction<T> weight,
      Limits limits) {
    Layout layout =
        flow.decide(
            name,
            Layout.class,
            () ->
                layOut(
                    items.stream().map(file).toList(),
                    items.stream().mapToLong(weight).toArray(),
                    limits,
                    flow.workers()));
    List<Share<T>> shares = new ArrayList<>();
    for (Lot lot : layout.lots()) {
      for (int[] task : lot.tasks()) {
        shares.add(new Share<>(Arrays.stream(task).mapToObj(items::get).toList(), lot.worker()));
      }
    }
    return shares;
  }

  private static Layout layOut(
      List<FileRef> files, long[] weights, Limits limits, List<FlowContext.Worker> workers) {
    long total = Arrays.stream(weights).sum();
    int[] heaviestFirst = IntStream.range(0, weights.length).toArray();
    IntArrays.stableSort(heaviestFirst, (a, b) -> Long.compare(weights[b], weights[a]));
    // Little work stays on few workers, since each further one costs more than it saves.
    List<FlowContext.Worker> used =
        workers.subList(0, Math.clamp(4 * total / limits.least(), 1, workers.size()));
    Placement placement = new Placement(used, total);
    Map<String, IntArrayList> byWorker = new HashMap<>();
    for (int item : heaviestFirst) {
      String worker = placement.assign(files.get(item).holders(), weights[item]).id();
      byWorker.computeIfAbsent(worker, _ -> new IntArrayList()).add(item);
    }
    long target =
        Math.clamp(
            total / Placement.threads(workers) / TASKS_PER_THREAD, limits.least(), limits.most());
    List<Lot> lots = new ArrayList<>();
    for (FlowContext.Worker worker : used) {
      lots.add(
          new Lot(
              worker.id(),
              cut(byWorker.getOrDefault(worker.id(), new IntArrayList()), weights, target)));
    }
    return new Layout(lots);
  }

  private static List<int[]> cut(IntArrayList items, long[] weights, long target) {
    List<int[]> tasks = new ArrayList<>();
    for (int first = 0, end = 0; first < items.size(); first = end) {
      long weight = weights[items.getInt(end++)];
      while (end < items.size() && weight + weights[items.getInt(end)] <= target) {
        weight += weights[items.getInt(end++)];
      }
      tasks.add(items.subList(first, end).toIntArray());
    }
    return tasks;
  }

  /** Cuts a list into runs, each of which ends with the item that takes it to the limit. */
  public static <T> List<List<T>> runsOf(List<T> items, ToLongFunction<T> weight, long limit) {
    List<List<T>> runs = new ArrayList<>();
    long sum = limit;
    for (T item : items) {
      if (sum >= limit) {
        runs.add(new ArrayList<>());
        sum = 0;
      }
      runs.getLast().add(item);
      sum += weight.applyAsLong(item);
    }
    return runs;
  }
}
