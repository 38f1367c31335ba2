package org.evenmatch.match.layer;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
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

/**
 * Sends each record's id to the writers of its keys' buckets, once for each bucket and after the
 * bucket's number at that writer. Returns how many it sent.
 */
record SendMasked(SnapshotPart part, Masking.Layout layout) implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    JobSpec job = RunJob.of(context).keysOnly();
    Preparer preparer = new Preparer(job);
    TaskContext.PartitionWriter out = context.output(layout.writers());
    long[] sent = new long[1];
    part.read(
        context,
        job.loadedFields(),
        chunk ->
            ChunkSlicer.prepare(
                context, preparer, chunk, (ids, prepared) -> sent[0] += send(ids, prepared, out)));
    return sent[0];
  }

  private long send(Column ids, PreparedChunk prepared, TaskContext.PartitionWriter out) {
    ByteWriter entry = new ByteWriter();
    long sent = 0;
    for (int row = 0; row < ids.rows(); row++) {
      IntSet buckets = new IntOpenHashSet();
      prepared.forEachKey(row, (_, _, high, _) -> buckets.add(Keys.range(high, layout.buckets())));
      for (int bucket : buckets.toIntArray()) {
        entry.truncate(0);
        entry.writeVar(bucket % layout.bucketsEach());
        entry.writeSized(ids.bytes(), ids.start(row), ids.length(row));
        out.write(bucket / layout.bucketsEach(), entry.array(), 0, entry.size());
      }
      sent += buckets.size();
    }
    return sent;
  }
}
