package org.evenmatch.train;

import java.util.PrimitiveIterator;
import java.util.function.BiConsumer;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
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

/** Sends the place of each record of a part that has a drawn key, or is drawn by its id. */
record DrawKeys(SnapshotPart part, int number) implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    JobSpec job = RunJob.of(context).keysOnly();
    SampleDesign design = TrainingFlow.design(context);
    SourceSizes sizes = SourceSizes.of(context);
    LongToIntFunction slices = design.slices(context);
    Preparer preparer = new Preparer(job);
    TaskContext.PartitionWriter output = context.output(SampleDesign.PARTITIONS);
    ByteWriter entry = new ByteWriter();
    PrimitiveIterator.OfInt positions = IntStream.range(0, part.rows()).iterator();
    BiConsumer<Column, PreparedChunk> send =
        (ids, prepared) -> {
          Keys keys = prepared.keys();
          for (int row = 0; row < ids.rows(); row++) {
            DrawBlocks.Member member =
                new DrawBlocks.Member(sizes.hash(ids, row), number, positions.nextInt());
            if (design.drawsById(member.idHash(), ids, row)) {
              member.send(0, entry, output, SampleDesign.BY_ID);
            }
            SampleDesign.forEachKey(
                keys,
                row,
                key -> {
                  int slice = slices.applyAsInt(keys.high()[key]);
                  if (slice < SampleDesign.SLICES) {
                    member.send(keys.high()[key], entry, output, slice);
                  }
                });
          }
        };
    part.read(
        context, job.loadedFields(), chunk -> ChunkSlicer.prepare(context, preparer, chunk, send));
    return (long) part.rows();
  }
}
