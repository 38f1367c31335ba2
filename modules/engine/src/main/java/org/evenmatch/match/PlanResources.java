package org.evenmatch.match;

import java.util.List;
import java.util.Map;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.plan.Granularity;
import org.evenmatch.plan.Speeds;
import org.evenmatch.task.FlowContext;

/**
 * The workers that a job is planned for, as they were when it was decided.
 *
 * @param workers in the planner's order
 */
record PlanResources(List<FlowContext.Worker> workers) {
  static PlanResources decide(FlowContext flow, String name) {
    return flow.decide(name, PlanResources.class, () -> new PlanResources(flow.workers()));
  }

  /** Decides the workers' speeds, as ratios to the median, from the run's tasks so far. */
  double[] speeds(FlowContext flow, String name) {
    return flow.decide(
        name,
        double[].class,
        () -> {
          Map<String, Double> speeds = flow.speeds();
          return Speeds.ratios(
              workers.stream()
                  .mapToDouble(worker -> speeds.getOrDefault(worker.id(), Double.NaN))
                  .toArray());
        });
  }

  /** How finely to cut rows of the matrix, for tiles with so many pairs. */
  Granularity granularity(long pairs, List<BlockDistributionMatrix.Row> rows) {
    int[] sizes = rows.stream().mapToInt(BlockDistributionMatrix.Row::size).toArray();
    long[] weights = rows.stream().mapToLong(BlockDistributionMatrix.Row::weight).toArray();
    return Granularity.of(pairs, sizes, workers.size(), threads(), taskMemory())
        .forWeights(weights, taskMemory())
        .forTiles(tileMemory());
  }

  /** A node with one thread loses little if a task of tiles has it alone. */
  private long tileMemory() {
    return workers.stream()
        .mapToLong(
            worker -> Math.max(worker.memory(), worker.threads() == 1 ? worker.memoryAlone() : 0))
        .min()
        .orElseThrow();
  }

  int threads() {
    return workers.stream().mapToInt(FlowContext.Worker::threads).sum();
  }

  /** That of the worker with the least. */
  long taskMemory() {
    return workers.stream().mapToLong(FlowContext.Worker::memory).min().orElseThrow();
  }
}
