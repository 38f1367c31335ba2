package org.evenmatch.analysis;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.evenmatch.analysis.change.FilterWork;
import org.evenmatch.analysis.change.KeyHashes;
import org.evenmatch.analysis.change.NumberedKeys;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.diff.DiffPiece;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends the keys of the rows that are live on one side of some pieces to the {@link FilterWork}s.
 *
 * @param stored by the name of a segment, the key hashes that spare reading its rows
 * @param big its first keys are the numbered ones
 */
public record ChangedKeyWork(
    List<DiffPiece> pieces,
    Map<String, FileRange> stored,
    BigKeys big,
    NumberedKeys numbered,
    int slices)
    implements Work<ChangedKeyWork.Summary> {
  /** How many keys the records have. */
  public record Summary(long keys) implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    JobSpec job = RunJob.of(context).keysOnly();
    Preparer preparer = new Preparer(job);
    BigKeys.Index index = big.new Index();
    TaskContext.PartitionWriter output = context.output(slices);
    long[] count = {0};
    KeyHashes.RowVisitor send =
        (_, hashes, from, to) -> {
          FilterWork.send(hashes, from, to, numbered, slices, output);
          count[0] += to - from;
        };
    BiConsumer<Column, PreparedChunk> sendMade =
        (ids, prepared) -> {
          int[] starts = prepared.keys().rowStarts();
          int[] hashes = index.hashes(prepared.keys(), ids.rows(), numbered.size());
          for (int row = 0; row < ids.rows(); row++) {
            send.accept(row, hashes, starts[row], starts[row + 1]);
          }
        };
    FileSource files = DiffPiece.open(context.files(), pieces);
    FileSource hashFiles =
        RowReader.sharing(context, stored.values().stream().map(FileRange::file));
    for (DiffPiece piece : pieces) {
      context.progress(0);
      Segment segment = piece.segment();
      BitSet rows = piece.oneSided(files);
      if (!rows.isEmpty()) {
        rows =
            KeyHashes.read(hashFiles, stored.get(RowReader.nameOf(segment)), segment.rows())
                .visit(rows, send);
      }
      if (!rows.isEmpty()) {
        ChunkSlicer.prepare(
            context, preparer, segment.read(files, job.loadedFields()::contains, rows), sendMade);
      }
    }

    return new Summary(count[0]);
  }
}
