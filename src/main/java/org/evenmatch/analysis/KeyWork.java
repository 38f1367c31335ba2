package org.evenmatch.analysis;

import java.util.BitSet;
import java.util.function.BiConsumer;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Prepared;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Reads a part of the snapshot, and sends each record to the bucket of each of its keys, with all
 * its earlier keys. It gives up if those are so many that {@link Probes} would be cheaper.
 */
public record KeyWork(SnapshotPart part, int buckets) implements Work<KeyWork.Summary> {
  /** The earlier keys in all entries of a record with about 17 keys. */
  private static final int EARLIER_KEYS_A_RECORD = 128;

  /** A few records with very many keys are no reason to give up. */
  private static final int LEAST_RECORDS = 2048;

  /**
   * What was read and written.
   *
   * @param records negative if the task gave up
   * @param missing for each compared field, the records without a value
   * @param notNumbers for each compared field with a {@code within} level, the values it cannot
   *     read
   */
  public record Summary(
      long records, long entries, long digest, long bytes, long[] missing, long[] notNumbers)
      implements Packed {
    public boolean gaveUp() {
      return records < 0;
    }
  }

  private static final class TooManyKeys extends RuntimeException {}

  /** Chooses every key with all earlier ones. */
  private static final class AllKeys implements EntryWriter.Chooser {
    private final BitSet earlier = new BitSet();
    private final long leastRecords;
    private long records;
    private long earlierKeys;

    AllKeys(long rows) {
      leastRecords = Math.max(LEAST_RECORDS, rows / 16);
    }

    @Override
    public void choose(int keys, EntryWriter.Entry entries) {
      earlierKeys += Tally.pairsOf(keys);
      if (earlierKeys > EARLIER_KEYS_A_RECORD * Math.max(++records, leastRecords)) {
        throw new TooManyKeys();
      }
      earlier.clear();
      for (int key = 0; key < keys; key++) {
        entries.send(key, earlier);
        earlier.set(key);
      }
    }
  }

  @Override
  public Summary run(TaskContext context) {

    try {
      return send(context, buckets, part, new AllKeys(part.rows()));
    } catch (TooManyKeys _) {
      return new Summary(-1, 0, 0, 0, new long[0], new long[0]);
    }
  }

  static Summary send(
      TaskContext context, int buckets, SnapshotPart part, EntryWriter.Chooser chooser) {
    EntryWriter writer =
        new EntryWriter(RunJob.of(context).model(), context.output(buckets), buckets, chooser);
    prepare(
        context, part, (ids, prepared) -> writer.write(ids, prepared.compared(), prepared.keys()));
    return writer.summary();
  }

  /** Gives the ids and the prepared fields of a few records at a time. */
  static void prepare(
      TaskContext context, SnapshotPart part, BiConsumer<Column, Prepared> listener) {
    JobSpec job = RunJob.of(context);
    Preparer preparer = new Preparer(job);
    part.read(
        context,
        job.loadedFields(),
        chunk ->
            Slices.of(
                chunk,
                slice -> {
                  listener.accept(slice.ids(), preparer.prepare(slice));
                  context.progress(0);
                }));
  }
}
