package org.evenmatch.analysis;

import java.util.BitSet;
import java.util.stream.Stream;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Reads a part of the snapshot or of the changed records, counts its members of each big block, and
 * writes each record's entries as the {@link KeyLayout} says.
 *
 * @param firstVersion the version number of its first record, if they came
 * @param layout the name of that decision
 */
public record KeyWork(
    SnapshotPart part, ChangeKind kind, long firstVersion, int number, String layout)
    implements Work<KeyWork.Summary> {
  /**
   * What was read and written.
   *
   * @param small the entries and probes for the buckets
   * @param big the entries of big keys
   * @param postings the rows for {@link JobTables#keys}
   * @param bytes what all entries take with their fields
   * @param wideKeys the keys of the records that sent probes
   * @param keptKeys the keys of the records that it kept
   * @param keyedPieces the part's pieces in which some record has a key
   * @param versions the versions that it added to the table, or that it cancelled there
   */
  public record Summary(
      RecordStatistics records,
      Checksum small,
      Checksum big,
      Checksum postings,
      long bytes,
      long wideKeys,
      long keptKeys,
      byte[] keyedPieces,
      long versions,
      MatrixColumn column)
      implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    KeyOutput writer = new KeyOutput(context, kind, number, layout);
    RowReader reader = new RowReader(context, part, Stream.empty());
    BitSet keyedPieces = new BitSet();
    long version = firstVersion;
    for (int piece = 0; piece < part.pieces().size(); piece++) {
      SnapshotPart.Piece rows = part.pieces().get(piece);
      BitSet live = reader.rowsExcept(rows.segment(), rows.dead());
      RecordChunk chunk = reader.read(rows.segment(), writer.job().loadedFields(), live);
      keyedPieces.set(piece, writer.writeChanged(chunk, version));
      version += chunk.rows();
    }
    return writer.summary(keyedPieces);
  }
}
