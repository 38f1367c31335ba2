package org.evenmatch.match;

import org.evenmatch.analysis.BlockReader;
import org.evenmatch.analysis.CountWork;
import org.evenmatch.analysis.GroupLimits;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.base.ByteReader;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Groups a shard's late entries into blocks, and scores those at once. They were counted from their
 * keys, so no second count has to store them again.
 *
 * @param layout the name of that decision
 */
public record LateLightWork(String layout, int firstPartition, int endPartition, GroupLimits limits)
    implements Work<MatchSummary> {
  @Override
  public MatchSummary run(TaskContext context) {
    LightScorer scorer =
        new LightScorer(context, context.sink(), RunJob.of(context).model(), _ -> true);
    BlockReader small = new BlockReader(context, scorer);
    // Each larger block would end a page of small ones, so those wait.
    try (TaskContext.Scratch larger = context.scratch(SizeClass.COUNT)) {
      CountWork.group(
          context,
          layout,
          firstPartition,
          endPartition,
          limits,
          (sizeClass, bytes, offset, length) -> {
            if (sizeClass < scorer.tileSize()) {
              small.readChunk(new ByteReader(bytes, offset, length));
            } else {
              larger.write(sizeClass, bytes, offset, length);
            }
          });
      BlockReader.read(context, larger, scorer.tileSize(), SizeClass.COUNT, scorer);
    }
    return scorer.finish();
  }
}
