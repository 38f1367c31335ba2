package org.evenmatch.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.GatherWork;

/**
 * Cuts the big blocks by their rows of the {@link BlockDistributionMatrix}. A block's parts fall
 * into stretches, and each stretch is gathered into runs that fit in a task's memory. A few runs
 * form a group, whose j-th slices together are one sub-block.
 */
public final class BlockCuts {
  /** More runs in a group bring like records closer, and cost each reader more requests. */
  private static final int GROUP_RUNS = 4;

  /** Parts do not add up to runs exactly. */
  private static final double SLACK = 1.1;

  /** A run of a block: slice j belongs to the sub-block {@code firstSubBlock + j}. */
  public record Run(int firstSubBlock, int slices) {}

  /** The members that a block has in the parts {@code firstPart} up to {@code endPart}. */
  public record Stretch(
      BlockDistributionMatrix.Row row,
      int firstPart,
      int endPart,
      long members,
      long weight,
      List<Run> runs) {
    /**
     * The part from which all stretches of the block learn how to sort. There is none if this is
     * the only stretch, or if every part weighs more than a run.
     */
    public Optional<Integer> samplePart(Granularity granularity) {
      if (runs.isEmpty() || members == row.size()) {
        return Optional.empty();
      }
      int best = -1;
      int most = 0;
      for (int cell = 0; cell < row.parts().length; cell++) {
        int sampled = Math.min(GatherWork.SAMPLED_MEMBERS, row.members()[cell]);
        long bytes = row.weights()[cell];
        if (bytes <= granularity.runWeight()
            && (sampled > most || (sampled == most && bytes < row.weights()[best]))) {
          best = cell;
          most = sampled;
        }
      }
      return best < 0 ? Optional.empty() : Optional.of(row.parts()[best]);
    }
  }

  private BlockCuts() {}

  /** The tiles that these cuts give. */
  public static long tiles(List<List<Stretch>> tasks) {
    Map<Integer, Long> subBlocks = new HashMap<>();
    for (List<Stretch> task : tasks) {
      for (Stretch stretch : task) {
        stretch.runs.forEach(
            run ->
                subBlocks.merge(
                    stretch.row.number(), (long) run.firstSubBlock + run.slices, Math::max));
      }
    }
    return subBlocks.values().stream().mapToLong(BlockCuts::tilesOf).sum();
  }

  /** The tiles of a block with so many sub-blocks. */
  public static long tilesOf(long subBlocks) {
    return subBlocks * (subBlocks + 1) / 2;
  }

  /**
   * The stretches that each gather task takes: one of a large block, or some whole small blocks.
   */
  public static List<List<Stretch>> tasks(
      List<BlockDistributionMatrix.Row> rows, Granularity granularity, int threads) {
    long total = rows.stream().mapToLong(BlockDistributionMatrix.Row::weight).sum();
    long limit = Math.min(granularity.runWeight(), total / threads);
    return pack(rows, row -> cut(row, granularity, row.ownedAtMost() > 0), limit, false);
  }

  /**
   * The same for all rows of a change round, each cut in its own way. Tasks are few, as each leaves
   * files that later jobs keep.
   */
  public static List<List<Stretch>> tasks(
      List<BlockDistributionMatrix.Row> rows,
      Function<BlockDistributionMatrix.Row, List<Stretch>> cut,
      long runWeight,
      int threads) {
    long total = rows.stream().mapToLong(BlockDistributionMatrix.Row::weight).sum();
    return pack(rows, cut, Math.clamp(total / threads, runWeight / 4, runWeight), true);
  }

  /** A task reads a range of rows, so it may span a gap only if no row lies in that. */
  private static List<List<Stretch>> pack(
      List<BlockDistributionMatrix.Row> rows,
      Function<BlockDistributionMatrix.Row, List<Stretch>> cut,
      long limit,
      boolean gapsAreEmpty) {
    List<List<Stretch>> tasks = new ArrayList<>();
    long room = 0;
    int next = -1;
    for (BlockDistributionMatrix.Row row : rows) {
      List<Stretch> stretches = cut.apply(row);
      if (row.weight() <= room && (gapsAreEmpty || row.number() == next)) {
        tasks.getLast().addAll(stretches);
        room -= row.weight();
      } else {
        stretches.forEach(stretch -> tasks.add(new ArrayList<>(List.of(stretch))));
        room = limit - row.weight();
      }
      next = row.number() + 1;
    }
    return tasks;
  }

  /** A row's stretches. Without runs, their members are only counted. */
  public static List<Stretch> cut(
      BlockDistributionMatrix.Row row, Granularity granularity, boolean withRuns) {
    long total = row.weight();
    long target = Math.ceilDiv(total, Math.ceilDiv(total, granularity.runWeight()));
    List<Stretch> stretches = new ArrayList<>();
    long done = 0;
    for (int from = 0, to = 0; from < row.parts().length; from = to) {
      long goal = (Math.round((double) done / target) + 1) * target;
      long members = 0;
      long weight = 0;
      do {
        members += row.members()[to];
        weight += row.weights()[to++];
      } while (to < row.parts().length && done + weight + row.weights()[to] / 2 <= goal);
      done += weight;
      stretches.add(
          new Stretch(
              row, row.parts()[from], row.parts()[to - 1] + 1, members, weight, new ArrayList<>()));
    }
    if (withRuns) {
      addRuns(stretches, granularity);
    }
    return stretches;
  }

  private static void addRuns(List<Stretch> stretches, Granularity granularity) {
    List<Stretch> ofRun = new ArrayList<>();
    for (Stretch stretch : stretches) {
      ofRun.addAll(Collections.nCopies(runs(stretch, granularity), stretch));
    }
    int groups = Math.ceilDiv(ofRun.size(), GROUP_RUNS);
    int subBlocks = 0;
    for (long group = 0; group < groups; group++) {
      List<Stretch> grouped =
          ofRun.subList(
              (int) (group * ofRun.size() / groups), (int) ((group + 1) * ofRun.size() / groups));
      double members = 0;
      double weight = 0;
      for (Stretch stretch : grouped) {
        members += (double) stretch.members / runs(stretch, granularity);
        weight += (double) stretch.weight / runs(stretch, granularity);
      }
      // Each slice may be rounded up by one member.
      int size = Math.max(1, granularity.subBlockSize() - (grouped.size() - 1));
      Run run =
          new Run(
              subBlocks,
              (int) Math.ceil(Math.max(members / size, weight / granularity.subBlockBytes())));
      grouped.forEach(stretch -> stretch.runs.add(run));
      subBlocks += run.slices;
    }
  }

  private static int runs(Stretch stretch, Granularity granularity) {
    return (int)
        Math.min(
            stretch.members, (long) Math.ceil(stretch.weight / SLACK / granularity.runWeight()));
  }
}
