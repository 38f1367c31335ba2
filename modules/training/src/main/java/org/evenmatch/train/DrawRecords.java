package org.evenmatch.train;

import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.function.BiConsumer;
import java.util.function.LongToIntFunction;
import org.evenmatch.analysis.ChunkSlicer;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Prepares the drawn records of a part, and sends each to the first slice that may need it. */
record DrawRecords(SnapshotPart part, int number) implements Work<Long> {
  /** Longer records are left out, so that a few cannot fill the sample. */
  private static final int MOST_BYTES = 16 << 10;

  @Override
  public Long run(TaskContext context) {
    BitSet wanted = new BitSet();
    context
        .input(0)
        .read(
            number,
            in -> {
              while (in.hasMore()) {
                wanted.set(in.readVarInt());
              }
            });
    JobSpec job = RunJob.of(context);
    SampleDesign design = TrainingFlow.design(context);
    SourceSizes sizes = SourceSizes.of(context);
    LongToIntFunction slices = design.slices(context);
    Preparer preparer = new Preparer(job);
    TaskContext.PartitionWriter output = context.output(SampleDesign.PARTITIONS);
    ByteWriter record = new ByteWriter();
    BiConsumer<Column, PreparedChunk> send =
        (ids, prepared) -> {
          Column[] fields = prepared.compared();
          for (int row = 0; row < ids.rows(); row++) {
            record.truncate(0);
            long hash = sizes.hash(ids, row);
            TrainingSample.write(design, hash, ids, fields, prepared.keys(), row, record);
            if (record.size() <= MOST_BYTES) {
              int partition =
                  design.drawsById(hash, ids, row)
                      ? SampleDesign.BY_ID
                      : firstSlice(slices, prepared.keys(), row);
              output.write(partition, record.array(), 0, record.size());
            }
          }
        };
    part.read(
        context,
        job.loadedFields(),
        wanted,
        chunk -> ChunkSlicer.prepare(context, preparer, chunk, send));
    return (long) wanted.cardinality();
  }

  private static int firstSlice(LongToIntFunction sliceOf, Keys keys, int row) {
    IntSummaryStatistics slices = new IntSummaryStatistics();
    SampleDesign.forEachKey(keys, row, key -> slices.accept(sliceOf.applyAsInt(keys.high()[key])));
    return slices.getMin();
  }
}
