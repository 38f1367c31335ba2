package org.evenmatch.match;

import java.util.function.Predicate;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.BlockReader;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Scores some of a shard's blocks, each whole: one large block, or a slice of the others.
 *
 * @param only the one block, if it is that
 * @param firstClass it reads the size classes from this one up to {@code endClass}
 * @param mostPairs a slice passes over blocks that own more
 * @param slices a slice takes every {@code slices}-th block
 */
public record LightWork(
    @Nullable Block only, int firstClass, int endClass, long mostPairs, int slice, int slices)
    implements Work<MatchSummary> {
  /** Whether a block is left out of the slices, and is a task by itself. */
  static boolean standsAlone(Block block, long mostPairs) {
    return block.owned() > mostPairs;
  }

  @Override
  public MatchSummary run(TaskContext context) {
    long[] seen = {0};
    Predicate<Block> wanted =
        only != null
            ? only::equals
            : block -> !standsAlone(block, mostPairs) && seen[0]++ % slices == slice;
    LightScorer scorer =
        new LightScorer(context, context.sink(), RunJob.of(context).model(), wanted);
    BlockReader.read(context, context.input(0), firstClass, endClass, scorer);
    return scorer.finish();
  }
}
