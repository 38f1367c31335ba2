package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.job.JobSpec;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Trains the compression of {@link JobTables#rows} on a few records of each of some segments, and
 * gives empty tables that have it.
 *
 * @param large whether the rows get a dictionary for their pages, and not a {@link RowCode}
 */
public record RowDictionaryWork(List<Segment> segments, boolean large) implements Work<JobTables> {
  private static final int SAMPLE_BYTES = 1 << 19;

  @Override
  public JobTables run(TaskContext context) {
    JobSpec job = RunJob.uncounted(context);
    VersionRows code = new VersionRows(job);
    List<byte[]> samples = new ArrayList<>();
    for (Segment segment : segments) {
      context.progress(0);
      RecordChunk chunk = segment.readSample(context.files(), job.loadedFields()::contains);
      IntFunction<ByteSlice> rows = code.of(chunk);
      int room = SAMPLE_BYTES / segments.size();
      for (int row = 0; row < chunk.rows() && room > 0; row++) {
        byte[] value = rows.apply(row).toArray();
        samples.add(Arrays.copyOf(value, Math.min(room, value.length)));
        room -= value.length;
      }
    }
    return large
        ? JobTables.empty(JobTables.ROWS.withDictionary(context.sink(), samples))
        : JobTables.empty(RowCode.train(context.sink(), samples));
  }
}
