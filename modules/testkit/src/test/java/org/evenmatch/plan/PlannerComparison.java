package org.evenmatch.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.evenmatch.analysis.BlockTotals;

/** Prints the engine's plans beside those of hashing by key, BlockSplit and PairRange. */
public final class PlannerComparison {
  private static final int INPUT_PARTITIONS = 1000;

  private PlannerComparison() {}

  public static void main(String[] args) {
    System.out.println(
        "| workers | input | planner | max/mean pairs | max/mean time | copies/bound | heavy tasks |");
    for (NightMatrix night :
        List.of(
            NightMatrix.of(1000, false, false),
            NightMatrix.of(1000, false, true),
            NightMatrix.of(1000, true, false),
            NightMatrix.of(10, true, false))) {
      Map<String, PlanLoad> plans = new LinkedHashMap<>();
      plans.put("hash by key", hash(night));
      plans.put("BlockSplit", blockSplit(night));
      plans.put("PairRange", pairRange(night));
      plans.put("patches, one cost class", PlanLoad.ofEngine(night, false));
      plans.put("patches, two cost classes", PlanLoad.ofEngine(night, true));
      String input = night.sorted() ? "sorted" : night.shared()[1] > 0 ? "overlapping" : "shuffled";
      plans.forEach(
          (name, plan) ->
              System.out.println(
                  "| " + night.workers() + " | " + input + " | " + name + " | " + plan + " |"));
    }
  }

  private static PlanLoad hash(NightMatrix night) {
    PlanLoad load = new PlanLoad(night);
    for (int block = 0; block < night.sizes().length; block++) {
      load.add(night.home(block), block, (double) night.owned(block));
      load.copy(block, night.sizes()[block]);
    }
    return load;
  }

  /** Blocks above the mean are cut along input partitions. Tasks go by size, largest first. */
  private static PlanLoad blockSplit(NightMatrix night) {
    record Group(int block, int parts, boolean diagonal, double pairs) {}
    int partitions = Math.min(INPUT_PARTITIONS, 4 * night.workers());
    double mean = rawPairs(night) / night.workers();
    double partitionRecords =
        (double) NightMatrix.RECORDS_PER_WORKER * night.workers() / partitions;
    List<Group> groups = new ArrayList<>();
    long offset = 0;
    for (int block = 0; block < night.sizes().length; block++) {
      int size = night.sizes()[block];
      int spanned =
          night.sorted()
              ? (int) ((offset + size - 1) / partitionRecords)
                  - (int) (offset / partitionRecords)
                  + 1
              : partitions;
      int parts = BlockTotals.pairsOf(size) > mean ? spanned : 1;
      double side = (double) size / parts;
      groups.add(new Group(block, parts, true, side * (side - 1) / 2));
      groups.add(new Group(block, parts, false, side * side));
      offset += size;
    }
    groups.sort(Comparator.comparingDouble(group -> -group.pairs()));
    double[] planned = new double[night.workers()];
    PriorityQueue<Integer> least =
        new PriorityQueue<>(Comparator.comparingDouble(worker -> planned[worker]));
    IntStream.range(0, planned.length).forEach(least::add);
    PlanLoad load = new PlanLoad(night);
    Map<Integer, BitSet> delivered = new HashMap<>();
    for (Group group : groups) {
      BitSet held = delivered.computeIfAbsent(group.block(), _ -> new BitSet());
      for (int column = 0; column < group.parts(); column++) {
        for (int row = group.diagonal() ? column : 0;
            row < (group.diagonal() ? column + 1 : column);
            row++) {
          int worker = least.remove();
          planned[worker] += group.pairs();
          least.add(worker);
          load.add(worker, group.block(), group.pairs() * ownedShare(night, group.block()));
          held.set(worker * group.parts() + row);
          held.set(worker * group.parts() + column);
        }
      }
      if (group.diagonal()) {
        load.copy(
            group.block(),
            (double) held.cardinality() * night.sizes()[group.block()] / group.parts());
      }
    }
    return load;
  }

  /** Pairs are numbered row by row through all blocks, and each worker takes an equal range. */
  private static PlanLoad pairRange(NightMatrix night) {
    PlanLoad load = new PlanLoad(night);
    double range = rawPairs(night) / night.workers();
    double room = range;
    int worker = 0;
    for (int block = 0; block < night.sizes().length; block++) {
      for (double left = (double) BlockTotals.pairsOf(night.sizes()[block]); left > 0; ) {
        double taken = worker == night.workers() - 1 ? left : Math.min(left, room);
        load.add(worker, block, taken * ownedShare(night, block));
        // A strip of rows needs every member from its first row on.
        load.copy(block, Math.sqrt(2 * left));
        left -= taken;
        room -= taken;
        if (room <= 0 && worker < night.workers() - 1) {
          worker++;
          room = range;
        }
      }
    }
    return load;
  }

  private static double rawPairs(NightMatrix night) {
    return (double) Arrays.stream(night.sizes()).mapToLong(BlockTotals::pairsOf).sum();
  }

  private static double ownedShare(NightMatrix night, int block) {
    return (double) night.owned(block) / BlockTotals.pairsOf(night.sizes()[block]);
  }
}
