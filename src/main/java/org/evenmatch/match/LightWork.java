package org.evenmatch.match;

import org.evenmatch.analysis.BlockReader;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Scores a slice of a shard's unsplit blocks: every {@code slices}-th of them.
 *
 * @param endClass blocks below this size class are unsplit
 */
public record LightWork(int endClass, int slice, int slices) implements Work<Scored> {
  @Override
  public Scored run(TaskContext context) {
    LightScorer scorer = new LightScorer(context, RunJob.of(context).model(), slice, slices);
    BlockReader.read(context, 0, endClass, scorer);
    return scorer.finish();
  }
}
