package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.job.JobSpec;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.TableLayout;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Trains the dictionary of {@link JobTables#rows} on a few records of each of some segments. */
public record RowDictionaryWork(List<Segment> segments) implements Work<TableLayout> {
  private static final int SAMPLE_BYTES = 1 << 19;

  @Override
  public TableLayout run(TaskContext context) {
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
    return JobTables.ROWS.withDictionary(context.sink(), samples);
  }
}
