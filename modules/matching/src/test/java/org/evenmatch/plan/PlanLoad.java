package org.evenmatch.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Adds up what a plan gives each worker. */
final class PlanLoad {
  private final NightMatrix matrix;
  private final double[] pairs;
  private final double[] nanos;
  private double copies;
  private long tasks;

  PlanLoad(NightMatrix matrix) {
    this.matrix = matrix;
    pairs = new double[matrix.workers()];
    nanos = new double[matrix.workers()];
    Arrays.fill(pairs, (double) matrix.lightPairs() / matrix.workers());
  }

  /**
   * The plan that the engine makes. With {@code mixed} off, it is told that all pairs cost the
   * same.
   */
  static PlanLoad ofEngine(NightMatrix matrix, boolean mixed) {
    PlanLoad load = new PlanLoad(matrix);
    Granularity granularity =
        Granularity.of(matrix.pairs(), matrix.sizes(), matrix.workers(), 1 << 28);
    Planner planner = new Planner(matrix.workers());
    long[] light = new long[matrix.workers()];
    Arrays.fill(light, matrix.lightPairs() / matrix.workers());
    List<Planner.HeavyBlock> heavy = new ArrayList<>();
    IntArrayList subBlockSizes = new IntArrayList();
    for (int block = 0; block < matrix.sizes().length; block++) {
      int size = matrix.sizes()[block];
      if (size < Granularity.splitSize(matrix.pairs(), matrix.workers())) {
        light[matrix.home(block)] += matrix.owned(block);
        load.add(matrix.home(block), block, (double) matrix.owned(block));
        continue;
      }
      int subBlock = Math.ceilDiv(size, Math.ceilDiv(size, granularity.subBlockSize()));
      long[] tiles = matrix.tiles(block, subBlock);
      heavy.add(
          new Planner.HeavyBlock(
              Math.ceilDiv(size, subBlock),
              tiles,
              mixed ? matrix.cost(block) : 10,
              matrix.home(block),
              0));
      subBlockSizes.add(subBlock);
      load.copy(block, size);
    }
    double[] equal = new double[planner.loads().length];
    Arrays.fill(equal, 1);
    Set<List<Integer>> delivered = new HashSet<>();
    for (Planner.TileTask task : planner.assignHeavy(heavy, granularity, equal)) {
      int block = task.block();
      int subBlock = subBlockSizes.getInt(block);
      load.add(task.worker(), block, (double) task.pairs());
      task.tiles().stream()
          .flatMap(tile -> Stream.of(tile.row(), tile.column()))
          .filter(
              number ->
                  task.worker() != matrix.home(block)
                      && delivered.add(List.of(block, number, task.worker())))
          .forEach(
              number ->
                  load.copy(block, Math.min(subBlock, matrix.sizes()[block] - number * subBlock)));
    }
    return load;
  }

  void add(int worker, int block, double ownedPairs) {
    pairs[worker] += ownedPairs;
    nanos[worker] += ownedPairs * matrix.cost(block);
    tasks += matrix.isHeavy(block) ? 1 : 0;
  }

  void copy(int block, double records) {
    copies += matrix.isHeavy(block) ? records : 0;
  }

  double pairs() {
    return Arrays.stream(pairs).sum();
  }

  double balance() {
    return maxOverMean(pairs);
  }

  double timeBalance() {
    return maxOverMean(nanos);
  }

  double copiesOverBound() {
    return copies / matrix.copyBound();
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%.2f | %.2f | %.2f | %,d",
        balance(),
        timeBalance(),
        copiesOverBound(),
        tasks);
  }

  private static double maxOverMean(double[] values) {
    return Arrays.stream(values).max().orElseThrow() * values.length / Arrays.stream(values).sum();
  }
}
