package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.ShardCounts;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.plan.Planner;
import org.evenmatch.task.Task;

/**
 * The tasks for the blocks that are not split, in the order of their shards. What the {@link
 * EarlyLightPlan} tasks leave goes in slices of about a second, and the largest blocks alone.
 *
 * @param planner with these tasks added to the loads
 */
record LightPlan(List<Item> items, int[] workerOf, Planner planner) {
  private static final double SLICE_NANOS = 1.5e9;

  /** A block with this fraction of a thread's pairs is a task by itself. */
  private static final int ALONE_SHARE = 32;

  /** A plan less even than this is made again, with slices of this fraction of a thread's pairs. */
  private static final double EVEN = 1.08;

  private static final int FINE_SHARE = 8;

  /** A task, before it has a worker. An early one has been submitted already. */
  record Item(SmallBlocks.Shard shard, LightWork work, long pairs, double cost, boolean early) {}

  /** Adds to a copy of the planner. {@code share} is the job's pairs a thread. */
  static LightPlan of(
      SmallBlocks blocks,
      EarlyLightPlan early,
      long share,
      Planner planned,
      WorkerNumbers workers) {
    LightPlan coarse = of(blocks, early, share, Long.MAX_VALUE, planned, workers);
    return coarse.planner.balance() <= EVEN
        ? coarse
        : of(blocks, early, share, 1 + share / FINE_SHARE, planned, workers);
  }

  private static LightPlan of(
      SmallBlocks blocks,
      EarlyLightPlan early,
      long share,
      long slicePairs,
      Planner planned,
      WorkerNumbers workers) {
    List<Item> items = new ArrayList<>();
    for (SmallBlocks.Shard shard : blocks.shards()) {
      int firstClass = blocks.isFirst(shard) ? early.endClass() : 0;
      if (firstClass > 0) {
        long pairs = shard.counts().owning(0, firstClass).owned();
        items.add(new Item(shard, early.work(), pairs, 0, true));
      }
      addItems(blocks.costs(), shard, firstClass, share, slicePairs, items);
    }
    Planner planner = planned.copy();
    int[] workerOf =
        planner.assignLight(
            items.stream().mapToLong(Item::pairs).toArray(),
            items.stream().mapToInt(item -> workers.numberOf(item.shard.home())).toArray(),
            task -> items.get(task).early);
    return new LightPlan(items, workerOf, planner);
  }

  /** The tasks that are not early. */
  List<Task<MatchSummary>> tasks(WorkerNumbers workers) {
    List<Task<MatchSummary>> tasks = new ArrayList<>();
    for (int number = 0; number < items.size(); number++) {
      Item item = items.get(number);
      if (!item.early) {
        tasks.add(
            new Task<>(
                item.work,
                List.of(item.shard.blocks(item.work.firstClass(), item.work.endClass())),
                workers.idOf(workerOf[number]),
                item.pairs,
                item.cost));
      }
    }
    return tasks;
  }

  /** Puts the results of the early tasks and of the others in the order of the items. */
  <T> List<T> merge(List<T> early, List<T> others) {
    Iterator<T> first = early.iterator();
    Iterator<T> second = others.iterator();
    return items.stream().map(item -> (item.early ? first : second).next()).toList();
  }

  private static void addItems(
      LightCosts costs,
      SmallBlocks.Shard shard,
      int firstClass,
      long share,
      long slicePairs,
      List<Item> items) {
    ShardCounts counts = shard.counts();
    // A small block is worth a task only where the plan would be uneven without.
    long least = slicePairs == Long.MAX_VALUE ? BlockTotals.pairsOf(SizeClass.SMALL) : 1;
    long mostPairs = Math.max(least, Math.max(share / ALONE_SHARE, counts.notableFrom()));
    BlockTotals all = counts.owning(firstClass, SizeClass.COUNT);
    long blocks = all.blocks();
    long members = all.members();
    long pairs = all.owned();
    for (Block block : counts.notable()) {
      int sizeClass = SizeClass.of(block.size());
      if (sizeClass >= firstClass && LightWork.standsAlone(block, mostPairs)) {
        items.add(
            new Item(
                shard,
                new LightWork(block, sizeClass, sizeClass + 1, 0, 0, 1),
                block.owned(),
                costs.nanos(block.size(), 0, block.owned()),
                false));
        blocks--;
        members -= block.size();
        pairs -= block.owned();
      }
    }
    double cost = costs.nanos(members, counts.owning(firstClass, costs.tileSize()).owned(), pairs);
    int slices =
        (int)
            Math.min(
                blocks,
                Math.max((long) Math.ceil(cost / SLICE_NANOS), Math.ceilDiv(pairs, slicePairs)));
    for (int slice = 0; slice < slices; slice++) {
      items.add(
          new Item(
              shard,
              new LightWork(null, firstClass, SizeClass.COUNT, mostPairs, slice, slices),
              (pairs + slice) / slices,
              cost / slices,
              false));
    }
  }
}
