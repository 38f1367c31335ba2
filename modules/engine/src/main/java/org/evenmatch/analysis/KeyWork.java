package org.evenmatch.analysis;

import java.util.List;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.DeadRows;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Reads a part of the snapshot, counts its members of each big block, and writes each record's
 * entries as the {@link KeyLayout} says.
 *
 * @param layout the name of that decision
 * @param unchanged one for each piece if the kind is that, and else none
 */
public record KeyWork(
    SnapshotPart part, ChangeKind kind, List<Unchanged> unchanged, int number, String layout)
    implements Work<KeyWork.Summary> {
  /**
   * The unchanged ones among a piece's live rows.
   *
   * @param others the segment's other rows, unless it has only those
   * @param hashes the segment's key hashes, if any are stored
   * @param excerpt the partition of the task's input that may have all wanted rows, or -1
   */
  public record Unchanged(
      int rows, @Nullable DeadRows others, @Nullable FileRange hashes, int excerpt) {
    public Unchanged withExcerpt(int partition) {
      return new Unchanged(rows, others, hashes, partition);
    }
  }

  /**
   * What was read and written.
   *
   * @param small the entries and probes for the buckets
   * @param big the entries of big keys
   * @param bytes what all entries take with their fields
   * @param wideKeys the keys of the records that sent probes
   * @param keptKeys the keys of the records that it kept
   * @param keyedPieces the part's pieces in which some record has a key
   * @param hashedRows the rows of the segments whose key hashes it wrote
   */
  public record Summary(
      RecordStatistics records,
      Checksum small,
      Checksum big,
      long bytes,
      long wideKeys,
      long keptKeys,
      byte[] keyedPieces,
      long hashedRows,
      MatrixColumn column)
      implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    return new PartScan(context, this).run();
  }
}
