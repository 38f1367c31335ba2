package org.evenmatch.entity.component;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * Packs each worker's parts and result files into tasks. Every task costs the leader and all homes
 * time, so tasks grow with the cluster, until a thread has only one.
 */
public final class ScanPlan {
  private static final double NANOS_PER_ID = 100;
  private static final double TASK_NANOS_PER_THREAD = 4e6;

  /** A scan for the dirty records decodes and sends little, so its tasks take so much more. */
  private static final int FILTERED_GROWTH = 8;

  private static final class Pack {
    final List<SpreadIds> parts = new ArrayList<>();
    final List<MaskedFile> files = new ArrayList<>();
    double cost;
  }

  private record Item(List<SpreadIds> parts, List<MaskedFile> files, double cost) {}

  private final Map<String, List<Item>> byWorker = new TreeMap<>();
  private double totalCost;

  public void add(SpreadIds part, String worker) {
    add(worker, new Item(List.of(part), List.of(), NANOS_PER_ID * part.part().rows()));
  }

  public void add(ResultShare share) {
    add(share.worker(), new Item(List.of(), share.files(), share.cost()));
  }

  public List<Task<LevelOutput>> tasks(
      EntityJob.Shared job,
      ContractionLevel level,
      ContractionLimits sizes,
      @Nullable IdFilter only) {
    List<Task<LevelOutput>> tasks = new ArrayList<>();
    byWorker.forEach(
        (worker, items) -> {
          for (Pack pack : pack(items, sizes.threads(), only == null ? 1 : FILTERED_GROWTH)) {

            ScanInputs work =
                new ScanInputs(pack.parts, pack.files, job, level, sizes.memory(), only);
            long bytes = pack.files.stream().mapToLong(part -> part.file().size()).sum();
            tasks.add(new Task<>(work, List.of(), worker, 0, pack.cost).withLocalBytes(bytes));
          }
        });
    return tasks;
  }

  private void add(String worker, Item item) {
    byWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(item);
    totalCost += item.cost();
  }

  private List<Pack> pack(List<Item> items, int threads, int growth) {
    double cost = items.stream().mapToDouble(Item::cost).sum();
    long wanted =
        Math.max(
            Math.round(cost * threads / totalCost),
            (long) Math.ceil(cost / (TASK_NANOS_PER_THREAD * threads * growth)));
    List<Pack> packs =
        Stream.generate(Pack::new).limit(Math.clamp(wanted, 1, items.size())).toList();
    for (Item item : items) {
      Pack lightest = packs.stream().min(Comparator.comparingDouble(p -> p.cost)).orElseThrow();
      lightest.parts.addAll(item.parts());
      lightest.files.addAll(item.files());
      lightest.cost += item.cost();
    }
    return packs;
  }
}
