package org.evenmatch.analysis;

import java.util.function.BiConsumer;
import org.evenmatch.analysis.change.FilterWork;
import org.evenmatch.analysis.change.NumberedKeys;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends the keys of some changed records to the {@link FilterWork}s.
 *
 * @param big its first keys are the numbered ones
 */
public record ChangedKeyWork(SnapshotPart part, BigKeys big, NumberedKeys numbered, int slices)
    implements Work<ChangedKeyWork.Summary> {
  /** How many keys the records have. */
  public record Summary(long keys) implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    JobSpec job = RunJob.of(context).keysOnly();
    Preparer preparer = new Preparer(job);
    BigKeys.Index index = big.new Index();
    TaskContext.PartitionWriter output = context.output(slices);
    long[] count = {0};
    BiConsumer<Column, PreparedChunk> send =
        (ids, prepared) -> {
          int[] starts = prepared.keys().rowStarts();
          int[] hashes = index.hashes(prepared.keys(), ids.rows(), numbered.size());
          for (int row = 0; row < ids.rows(); row++) {
            FilterWork.send(hashes, starts[row], starts[row + 1], numbered, slices, output);
          }
          count[0] += hashes.length;
        };
    part.read(
        context, job.loadedFields(), chunk -> ChunkSlicer.prepare(context, preparer, chunk, send));
    return new Summary(count[0]);
  }
}
