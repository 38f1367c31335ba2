package org.evenmatch.match.layer;

import org.evenmatch.analysis.ChunkSlicer;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.result.Gone;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Sends the rows that some versions add to {@link Gone#table}, and counts them. */
record SendMasked(SnapshotPart part, int round, int shards) implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    JobSpec job = RunJob.of(context).keysOnly();
    Preparer preparer = new Preparer(job);
    RowSender out = new RowSender(context, shards);
    part.read(
        context,
        job.loadedFields(),
        chunk ->
            ChunkSlicer.prepare(
                context, preparer, chunk, (ids, prepared) -> send(ids, prepared, out)));
    return out.sent();
  }

  private void send(Column ids, PreparedChunk prepared, RowSender out) {
    ShardRange range = new ShardRange(0, shards);
    for (int row = 0; row < ids.rows(); row++) {
      ByteSlice id = ByteSlice.of(ids, row);
      ByteSlice value = Gone.value(id, round);
      out.send(range, KeyedRow.ofNumber(Gone.ofId(id), value));
      prepared.forEachKey(
          row, (_, _, high, _) -> out.send(range, KeyedRow.ofNumber(Gone.ofKey(high), value)));
    }
  }
}
