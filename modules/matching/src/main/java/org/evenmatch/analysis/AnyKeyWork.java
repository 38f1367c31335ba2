package org.evenmatch.analysis;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Tells for each of some parts whether a record has a key. It stops reading at the first. */
public record AnyKeyWork(List<SnapshotPart> parts) implements Work<AnyKeyWork.Summary> {
  /** One of these nearly always has a key. */
  private static final int FIRST_ROWS = 8;

  /** One for each part. */
  public record Summary(boolean[] keyed) implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    JobSpec job = RunJob.of(context).keysOnly();
    Preparer preparer = new Preparer(job);
    boolean[] keyed = new boolean[parts.size()];
    for (int number = 0; number < keyed.length; number++) {
      int part = number;
      for (SnapshotPart.Piece piece : parts.get(part).pieces()) {
        if (!keyed[part]) {
          RecordChunk chunk = piece.read(context.files(), job.loadedFields()::contains);
          int[] few = IntStream.range(0, Math.min(FIRST_ROWS, chunk.rows())).toArray();
          for (RecordChunk some : List.of(Chunks.select(chunk, few), chunk)) {
            if (!keyed[part]) {
              ChunkSlicer.prepare(
                  context, preparer, some, (_, prepared) -> keyed[part] |= prepared.keyCount() > 0);
            }
          }
        }
      }
    }
    return new Summary(keyed);
  }
}
