package org.evenmatch.analysis;

import java.util.BitSet;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Reads a part of the snapshot, counts its members of each big block, and writes each record's
 * entries as the {@link KeyLayout} says.
 *
 * @param layout the name of that decision
 */
public record KeyWork(SnapshotPart part, int number, String layout)
    implements Work<KeyWork.Summary> {
  /**
   * What was read and written.
   *
   * @param small the entries and probes for the buckets
   * @param big the entries of big keys
   * @param bytes what all entries take with their fields
   * @param wideKeys the keys of the records that sent probes
   * @param keptKeys the keys of the records that it kept
   * @param keyedPieces the part's pieces in which some record has a key
   */
  public record Summary(
      RecordStatistics records,
      Checksum small,
      Checksum big,
      long bytes,
      long wideKeys,
      long keptKeys,
      byte[] keyedPieces,
      MatrixColumn column)
      implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    JobSpec job = RunJob.of(context);
    KeyLayout where = KeyLayout.of(context, layout);
    Preparer preparer = new Preparer(job);
    RecordStatistics.Counter statistics = new RecordStatistics.Counter(job);
    EntryWriter writer =
        new EntryWriter(
            job, where, EntryCode.tables(context), number, context.output(where.partitions()));
    BitSet keyed = new BitSet();
    for (int piece = 0; piece < part.pieces().size(); piece++) {
      long keysBefore = statistics.keys();
      new SnapshotPart(part.pieces().subList(piece, piece + 1))
          .read(
              context,
              job.loadedFields(),
              chunk ->
                  ChunkSlicer.prepare(
                      context,
                      preparer,
                      chunk,
                      (ids, prepared) -> {
                        Column[] fields = prepared.compared();
                        statistics.add(ids.rows(), fields, prepared.keys());
                        writer.write(ids, fields, prepared);
                      }));
      keyed.set(piece, statistics.keys() > keysBefore);
    }
    return writer.summary(statistics.result(), keyed);
  }
}
