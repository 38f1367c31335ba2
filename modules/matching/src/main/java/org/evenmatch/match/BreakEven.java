package org.evenmatch.match;

import java.util.List;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.OwnedPairs;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * Weighs the rest of a change round against a full job: its small blocks once the partners are
 * counted, and its big blocks once their tiles are counted. Both score the pairs that came. Only
 * the round scores those that went, and only the full job handles every record and the pairs that
 * stay.
 *
 * @param parent the parent's findings
 */
record BreakEven(AnalysisReport parent, LightCosts costs) {
  /** The nanoseconds of a pair in a block whose cost is not known. */
  private static final double OTHER_PAIR_NANOS = 1;

  /** About what a full job's own stages cost, however few the records are. */
  private static final double START_NANOS = 5e7;

  /**
   * Throws {@link FullJobNeeded} if a full job is cheaper. It takes the changes to be spread
   * evenly.
   *
   * @param blocks see {@link StoredAnalysis#leastTiles}
   * @param share the versions that came or went, as a share of the records
   * @param hits how often the look-ups have found a record
   */
  void forecast(@Nullable BlockTotals blocks, double share, long hits) {
    if (blocks == null || blocks.blocks() == 0) {
      return;
    }

    long listed = (long) (2 * Math.min(1, share) * blocks.owned());
    double spared = parent.records() * Math.exp(-(double) hits / parent.records());
    if (costs.nanos(0, listed, listed)
        > START_NANOS + costs.nanos(0, 0, blocks.owned()) + costs.thinMemberNanos() * spared) {
      throw new FullJobNeeded("the changes touch nearly all blocks");
    }
  }

  /** Frees the round's entries and throws {@link FullJobNeeded}, if a full job is cheaper. */
  void check(FlowContext flow, AnalysisRound round, List<SplitBlock> blocks) {
    if (isPassed(blocks)) {
      flow.release(round.stage());
      throw new FullJobNeeded("the changes touch most pairs of its largest blocks");
    }
  }

  private boolean isPassed(List<SplitBlock> blocks) {
    // A full job spends at least as much on a record as a thin tile on a member.
    double excess = -costs.thinMemberNanos() * parent.records();
    double otherPairs = (double) parent.pairs();
    for (SplitBlock block : blocks) {
      long gone = gonePairs(block);
      if (gone > 0) {
        Mix mix = block.mix();
        long went = members(block, mix.came(), mix.changed());
        long left = members(block, mix.changed(), block.subBlocks().size());
        double owned = (double) gone / (BlockTotals.pairsOf(went) + went * left);
        double staying = owned * BlockTotals.pairsOf(left);
        excess += block.cost() * (gone - staying);
        otherPairs -= gone + staying;
      }
    }
    return excess > OTHER_PAIR_NANOS * Math.max(0, otherPairs);
  }

  private static long gonePairs(SplitBlock block) {
    long pairs = 0;
    for (int row = block.mix().came(); row < block.mix().changed(); row++) {
      for (int column = row; column < block.subBlocks().size(); column++) {
        pairs += block.tiles()[OwnedPairs.tileIndex(row, column)];
      }
    }
    return pairs;
  }

  private static long members(SplitBlock block, int from, int to) {
    return block.subBlocks().subList(from, to).stream().mapToLong(SubBlock::size).sum();
  }
}
