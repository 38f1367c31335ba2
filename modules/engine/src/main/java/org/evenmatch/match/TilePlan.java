package org.evenmatch.match;

import java.util.List;
import org.evenmatch.plan.Granularity;
import org.evenmatch.plan.Planner;
import org.evenmatch.task.Task;

/** One round's big blocks, and the tasks that hold their tiles. */
record TilePlan(List<SplitBlock> blocks, List<Planner.TileTask> tasks, WorkerNumbers workers) {
  static TilePlan of(
      List<SplitBlock> blocks,
      Granularity granularity,
      double[] weights,
      Planner planner,
      WorkerNumbers workers) {
    List<Planner.HeavyBlock> toPlan =
        blocks.stream()
            .map(
                block ->
                    new Planner.HeavyBlock(
                        block.subBlocks().size(),
                        block.tiles(),
                        block.cost(),
                        block.home().map(workers::numberOf).orElse(-1)))
            .toList();
    List<Planner.TileTask> tasks = planner.assignHeavy(toPlan, granularity, weights);
    CoverageCheck.checkPlan(toPlan, tasks);
    return new TilePlan(blocks, tasks, workers);
  }

  String plannedWorker(int task) {
    return workers.idOf(tasks.get(task).worker());
  }

  List<Task<MatchSummary>> toSubmit() {
    return tasks.stream()
        .map(
            task -> {
              SplitBlock block = blocks.get(task.block());
              return new Task<>(
                  TileWork.of(task.tiles(), block.subBlocks()),
                  List.of(),
                  workers.idOf(task.worker()),
                  task.pairs(),
                  task.pairs() * block.cost());
            })
        .toList();
  }
}
