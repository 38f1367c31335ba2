package org.evenmatch.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.analysis.Counts;
import org.evenmatch.analysis.Tally;
import org.evenmatch.plan.Planner;
import org.evenmatch.task.Task;

/** The tasks for the blocks that are not split: each shard's, in slices of about a second. */
record LightPlan(List<Task<Scored>> tasks, int[] shardOf) {
  private static final double SLICE_NANOS = 1.5e9;
  private static final double NANOS_A_MEMBER = 300;
  private static final double NANOS_A_SMALL_PAIR = 150;
  private static final double NANOS_A_TILE_PAIR = 20;

  static LightPlan of(Analysis analysis, int endClass, Planner planner, WorkerNumbers workers) {
    IntArrayList shardOf = new IntArrayList();
    LongArrayList pairs = new LongArrayList();
    List<LightWork> works = new ArrayList<>();
    double[] costs = new double[analysis.shards().size()];
    for (int shard = 0; shard < costs.length; shard++) {
      Counts counts = analysis.shards().get(shard).summary();
      Tally all = counts.owning(0, endClass);
      long smallPairs = counts.owning(0, LightScorer.TILE_SIZE).owned();
      double cost =
          all.members() * NANOS_A_MEMBER
              + smallPairs * NANOS_A_SMALL_PAIR
              + (all.owned() - smallPairs) * NANOS_A_TILE_PAIR;
      int slices = (int) Math.min(all.blocks(), (long) Math.ceil(cost / SLICE_NANOS));
      for (int slice = 0; slice < slices; slice++) {
        shardOf.add(shard);
        pairs.add(all.owned() / slices);
        works.add(new LightWork(endClass, slice, slices));
        costs[shard] = cost / slices;
      }
    }
    int[] homes =
        shardOf
            .intStream()
            .map(shard -> workers.numberOf(analysis.shards().get(shard).worker()))
            .toArray();
    int[] assigned = planner.assignLight(pairs.toLongArray(), homes);
    List<Task<Scored>> tasks = new ArrayList<>();
    for (int task = 0; task < assigned.length; task++) {
      int shard = shardOf.getInt(task);
      tasks.add(
          new Task<>(
              works.get(task),
              List.of(analysis.stage().partitions(shard, 0, endClass)),
              workers.idOf(assigned[task]),
              pairs.getLong(task),
              costs[shard]));
    }
    return new LightPlan(tasks, shardOf.toIntArray());
  }
}
