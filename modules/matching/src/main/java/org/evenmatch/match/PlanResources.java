package org.evenmatch.match;

import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private static final long PAIRS_PER_WORKER = 200_000;

  /** A worker with fewer pairs gets its share only if small blocks are split in a second pass. */
  private static final long EVEN_PAIRS = 10_000;

  private static final double NANOS_PER_THREAD = 25e6;

  /** So much work repays that pass. */
  private static final double NANOS_PER_WORKER = 2e9;

  static PlanResources decide(FlowContext flow, String name) {
    return flow.decide(name, PlanResources.class, () -> new PlanResources(flow.workers()));
  }

  /**
   * For a change round: a worker for every 200,000 comparisons, and more only as far as its work
   * repays them and its pairs can be shared evenly.
   *
   * @param pairs no fewer than it will score
   */
  static PlanResources forChanges(FlowContext flow, String name, long pairs, double nanos) {
    flow.expect(nanos);
    flow.expectComparisons(pairs);
    return flow.decide(
        name,
        PlanResources.class,
        () -> {
          List<FlowContext.Worker> all = flow.workers();
          long threads = (long) Math.ceil(nanos / NANOS_PER_THREAD);
          long repaying = Math.ceilDiv(threads, all.getFirst().threads());
          long even = Math.max(pairs / EVEN_PAIRS, (long) (nanos / NANOS_PER_WORKER));
          long needed = Math.max(Math.ceilDiv(pairs, PAIRS_PER_WORKER), Math.min(repaying, even));
          int count = Math.clamp(needed, 1, all.size());
          return new PlanResources(
              all.stream().limit(count).map(each -> withThreads(each, threads / count)).toList());
        });
  }

  private static FlowContext.Worker withThreads(FlowContext.Worker worker, long most) {
    int threads = Math.clamp(most, 1, worker.threads());
    return new FlowContext.Worker(
        worker.id(), worker.name(), threads, worker.memory(), worker.memoryAlone());
  }

  /**
   * Decides the workers' {@link Speeds#ratios}, from the run's tasks so far.
   *
   * @param holders the nodes that have some of those tasks' input
   */
  double[] speeds(FlowContext flow, String name, Set<String> holders) {
    return flow.decide(
        name,
        double[].class,
        () -> {
          Map<String, Double> speeds = flow.speeds();
          return Speeds.ratios(
              workers.stream()
                  .mapToDouble(worker -> speeds.getOrDefault(worker.id(), Double.NaN))
                  .toArray(),
              worker -> holders.contains(workers.get(worker).id()));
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
