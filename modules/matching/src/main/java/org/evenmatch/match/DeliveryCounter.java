package org.evenmatch.match;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.plan.CopyBound;
import org.evenmatch.plan.Planner;

/**
 * Counts how often the records of the blocks that {@link CopyBound} covers reach a worker: the one
 * that gathers or counts them, and each one that scores pairs with them.
 */
final class DeliveryCounter {
  private final JobPlan plan;
  private final double meanPairs;
  private long copies;
  private long fetchedBytes;

  DeliveryCounter(JobPlan plan) {
    this.plan = plan;
    this.meanPairs = (double) plan.pairs() / plan.resources().workers().size();
  }

  static DeliveryCounter planned(JobPlan plan) {
    DeliveryCounter planned = new DeliveryCounter(plan);
    planned.addLight(task -> plan.workers().idOf(plan.light().workerOf()[task]));
    plan.tiles().forEach(tiles -> planned.addTiles(tiles, tiles::plannedWorker));
    return planned;
  }

  /** {@code workerOf} gives the id of the worker of each of the plan's light tasks. */
  void addLight(IntFunction<String> workerOf) {
    copies += smallButCovered().mapToLong(BlockTotals::members).sum();
    List<LightPlan.Item> items = plan.light().items();
    int end = 0;
    for (SmallBlocks.Shard shard : plan.small().shards()) {
      int first = end;
      while (end < items.size() && items.get(end).shard().equals(shard)) {
        end++;
      }
      for (Block block : shard.counts().notable()) {
        if (covers(block)) {
          int sizeClass = SizeClass.of(block.size());
          Set<String> workers = new HashSet<>(List.of(shard.worker()));
          for (int task = first; task < end && block.owned() > 0; task++) {
            LightWork work = items.get(task).work();
            if (work.firstClass() <= sizeClass && sizeClass < work.endClass()) {
              workers.add(workerOf.apply(task));
            }
          }
          copies += (long) workers.size() * block.size();
        }
      }
    }
  }

  /** {@code workerOf} gives the id of the worker of each of the round's tile tasks. */
  void addTiles(TilePlan tiles, IntFunction<String> workerOf) {
    List<Map<String, BitSet>> subBlocksByWorker = new ArrayList<>();
    tiles.blocks().forEach(_ -> subBlocksByWorker.add(new HashMap<>()));
    for (int number = 0; number < tiles.tasks().size(); number++) {
      for (Planner.TileTask task : tiles.tasks().get(number)) {
        BitSet held =
            subBlocksByWorker
                .get(task.block())
                .computeIfAbsent(workerOf.apply(number), _ -> new BitSet());
        for (Planner.Tile tile : task.tiles()) {
          held.set(tile.row());
          held.set(tile.column());
        }
      }
    }
    for (int number = 0; number < subBlocksByWorker.size(); number++) {
      SplitBlock block = tiles.blocks().get(number);
      long delivered = block.size();
      for (Map.Entry<String, BitSet> held : subBlocksByWorker.get(number).entrySet()) {
        for (int position : held.getValue().stream().toArray()) {
          SubBlock subBlock = block.subBlocks().get(position);
          delivered += subBlock.size() - gatheredBy(held.getKey(), subBlock);
          fetchedBytes += subBlock.bytes();
        }
      }
      copies += covers(block.block()) ? delivered : 0;
    }
  }

  long heavyCopies() {
    return copies;
  }

  /** The packed bytes of the sub-blocks that workers fetch. */
  long fetchedBytes() {
    return fetchedBytes;
  }

  long lowerBound() {
    double large =
        Stream.concat(
                plan.blocks().stream().map(SplitBlock::block), plan.small().notable().stream())
            .filter(this::covers)
            .mapToDouble(block -> CopyBound.of(block.size(), block.owned(), meanPairs))
            .sum();
    return Math.round(
        large
            + smallButCovered()
                .mapToDouble(blocks -> CopyBound.of(blocks.members(), blocks.owned(), meanPairs))
                .sum());
  }

  private static int gatheredBy(String worker, SubBlock subBlock) {
    return subBlock.slices().stream()
        .filter(slice -> slice.worker().equals(worker))
        .mapToInt(slice -> slice.place().members())
        .sum();
  }

  private boolean covers(Block block) {
    return CopyBound.covers(block.size(), meanPairs);
  }

  /** In a tiny job, the figures also cover small blocks. Their size is their class. */
  private Stream<BlockTotals> smallButCovered() {
    return plan.small()
        .sizeClasses(0, SizeClass.SMALL + 1)
        .filter(counts -> CopyBound.covers(counts.sizeClass(), meanPairs))
        .flatMap(counts -> Stream.of(counts.owning(), counts.asking(), counts.idle()));
  }
}
