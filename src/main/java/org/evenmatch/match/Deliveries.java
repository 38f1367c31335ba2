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
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.Tally;
import org.evenmatch.plan.CopyBound;
import org.evenmatch.plan.Planner;

/**
 * Counts how often the records of big blocks reach a worker: the one that counts the block, the one
 * that splits it, and each one that scores a tile with them.
 */
final class Deliveries {
  private final JobPlan plan;
  private final double meanPairs;
  private final List<Map<String, BitSet>> subBlocksByWorker = new ArrayList<>();

  /** {@code workerOf} gives the id of the worker of each of the plan's tile tasks. */
  Deliveries(JobPlan plan, IntFunction<String> workerOf) {
    this.plan = plan;
    this.meanPairs = (double) plan.analysis().pairs() / plan.analysis().workers().size();
    plan.blocks().forEach(_ -> subBlocksByWorker.add(new HashMap<>()));
    for (int number = 0; number < plan.tiles().size(); number++) {
      Planner.TileTask task = plan.tiles().get(number);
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

  /** The packed bytes of the sub-blocks that workers fetch. */
  long bytes() {
    long bytes = 0;
    for (int number = 0; number < subBlocksByWorker.size(); number++) {
      SplitBlock block = plan.blocks().get(number);
      bytes +=
          subBlocksByWorker.get(number).values().stream()
              .flatMapToInt(BitSet::stream)
              .mapToLong(sub -> block.subBlock(sub).length())
              .sum();
    }
    return bytes;
  }

  long heavyCopies() {
    long copies = smallButHeavy().mapToLong(Tally::members).sum();
    for (int number = 0; number < subBlocksByWorker.size(); number++) {
      SplitBlock block = plan.blocks().get(number);
      if (!CopyBound.covers(block.block().size(), meanPairs)) {
        continue;
      }
      Set<String> whole = new HashSet<>(List.of(block.counter(), block.splitter()));
      copies += (long) whole.size() * block.block().size();
      copies +=
          subBlocksByWorker.get(number).entrySet().stream()
              .filter(held -> !whole.contains(held.getKey()))
              .flatMapToInt(held -> held.getValue().stream())
              .mapToLong(block::subBlockSize)
              .sum();
    }
    return copies;
  }

  long lowerBound() {
    double split =
        plan.blocks().stream()
            .map(SplitBlock::block)
            .filter(block -> CopyBound.covers(block.size(), meanPairs))
            .mapToDouble(block -> CopyBound.of(block.size(), block.owned(), meanPairs))
            .sum();
    return Math.round(
        split
            + smallButHeavy()
                .mapToDouble(blocks -> CopyBound.of(blocks.members(), blocks.owned(), meanPairs))
                .sum());
  }

  /** In a tiny job, the figures also cover blocks too small to split. Their size is their class. */
  private Stream<Tally> smallButHeavy() {
    return plan.analysis()
        .classes(0, SizeClass.SMALL + 1)
        .filter(counts -> CopyBound.covers(counts.sizeClass(), meanPairs))
        .flatMap(counts -> Stream.of(counts.owning(), counts.idle()));
  }
}
