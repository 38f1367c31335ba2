package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.plan.Bundles;
import org.evenmatch.plan.Granularity;
import org.evenmatch.plan.Planner;
import org.evenmatch.task.Task;

/**
 * One round's big blocks, and the tasks that hold their tiles.
 *
 * @param tasks each has tiles of one block, or in a change round of several
 */
record TilePlan(
    List<SplitBlock> blocks,
    List<List<Planner.TileTask>> tasks,
    List<Task<MatchSummary>> toSubmit,
    WorkerNumbers workers) {
  static TilePlan of(
      List<SplitBlock> blocks,
      Granularity granularity,
      double[] weights,
      Planner planner,
      WorkerNumbers workers,
      LightCosts costs,
      boolean ofChanges) {
    List<Planner.HeavyBlock> toPlan =
        blocks.stream()
            .map(
                block ->
                    new Planner.HeavyBlock(
                        block.subBlocks().size(),
                        block.tiles(),
                        block.costWith(costs.keptMemberNanos()),
                        block.home().map(workers::numberOf).orElse(-1),
                        block.subBlocks().stream().mapToLong(SubBlock::bytes).max().orElse(0)))
            .toList();
    List<Planner.TileTask> tasks;
    if (ofChanges) {
      List<long[]> left = blocks.stream().map(block -> block.tiles().clone()).toList();
      List<Planner.TileTask> whole = ThinTiles.assign(blocks, left, planner, workers);
      List<Planner.HeavyBlock> thick =
          IntStream.range(0, left.size())
              .mapToObj(at -> toPlan.get(at).with(left.get(at)))
              .toList();
      whole.addAll(planner.assignHeavy(thick, granularity, weights));
      tasks = planner.levelOut(whole);
    } else {
      tasks = planner.assignHeavy(toPlan, granularity, weights);
    }
    CoverageCheck.checkPlan(toPlan, tasks);
    ToDoubleFunction<Planner.TileTask> nanos =
        task -> task.pairs() * toPlan.get(task.block()).cost();
    List<List<Planner.TileTask>> bundles =
        ofChanges
            ? bundle(tasks, nanos, granularity.taskNanos())
            : tasks.stream().map(List::of).toList();
    List<Task<MatchSummary>> toSubmit = new ArrayList<>();
    for (List<Planner.TileTask> bundle : bundles) {
      Planner.TileTask first = bundle.getFirst();
      toSubmit.add(
          new Task<>(
              ofChanges
                  ? ChangeTileWork.of(bundle, blocks)
                  : TileWork.of(first.tiles(), blocks.get(first.block()).subBlocks())
                      .withMemory(granularity.memoryFor(toPlan.get(first.block()).storedBytes())),
              List.of(),
              workers.idOf(first.worker()),
              pairs(bundle),
              bundle.stream().mapToDouble(nanos).sum()));
    }
    return new TilePlan(blocks, bundles, toSubmit, workers);
  }

  static long pairs(List<Planner.TileTask> task) {
    return task.stream().mapToLong(Planner.TileTask::pairs).sum();
  }

  String plannedWorker(int task) {
    return toSubmit.get(task).worker();
  }

  private static List<List<Planner.TileTask>> bundle(
      List<Planner.TileTask> tasks, ToDoubleFunction<Planner.TileTask> nanos, double mostNanos) {
    return tasks.stream()
        .collect(Collectors.groupingBy(Planner.TileTask::worker, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(own -> Bundles.of(own, nanos, mostNanos).stream())
        .toList();
  }
}
