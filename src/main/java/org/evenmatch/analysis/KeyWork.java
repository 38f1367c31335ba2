package org.evenmatch.analysis;

import java.util.Set;
import java.util.function.Consumer;
import org.evenmatch.dataset.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Prepared;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Reads a part of the snapshot, and sends each record to the bucket of each of its keys. */
public record KeyWork(SnapshotPart part, int buckets) implements Work<KeyWork.Summary> {
  /**
   * What was read and written.
   *
   * @param missing for each compared field, the records without a value
   * @param notNumbers for each compared field with a {@code within} level, the values it cannot
   *     read
   */
  public record Summary(
      long records, long entries, long digest, long bytes, long[] missing, long[] notNumbers) {}

  @Override
  public Summary run(TaskContext context) {
    Set<String> fields = RunJob.of(context).loadedFields();
    return send(context, buckets, chunks -> part.read(context, fields, chunks));
  }

  /** Sends the chunks that {@code records} gives to its argument. */
  public static Summary send(
      TaskContext context, int buckets, Consumer<Consumer<RecordChunk>> records) {
    JobSpec job = RunJob.of(context);
    Preparer preparer = new Preparer(job);
    EntryWriter writer = new EntryWriter(job.model(), context.output(buckets), buckets);
    records.accept(
        whole ->
            Slices.of(
                whole,
                chunk -> {
                  Prepared prepared = preparer.prepare(chunk);
                  writer.write(chunk.ids(), prepared.compared(), prepared.keys());
                  context.progress(0);
                }));
    return writer.summary();
  }
}
