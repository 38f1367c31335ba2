package org.evenmatch.dataset.diff;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.evenmatch.dataset.segment.ChunkJoiner;
import org.evenmatch.dataset.segment.DeadRows;
import org.evenmatch.dataset.segment.Packer;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SharedFiles;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;

/**
 * What a task of {@link SnapshotDiff#renew} does: it copies some unchanged records, each of which
 * then both went and came. Its files are those of a {@link StoreVersions}.
 *
 * @param read the fields that {@code picker} needs
 * @param picker chooses rows of a chunk of unchanged records
 * @param copied the fields of the diff
 */
public record RenewedVersions(
    Set<String> read, Function<RecordChunk, BitSet> picker, Set<String> copied) {
  public StoreVersions.Stored store(TaskContext context, SnapshotPart part) {
    FileSource files = new SharedFiles(context.files(), part.files());
    List<SnapshotPart.Piece> pieces = part.pieces();
    List<BitSet> picked = new ArrayList<>();
    for (SnapshotPart.Piece piece : pieces) {
      context.progress(0);
      picked.add(pick(piece, files));
    }
    int[] counts = picked.stream().mapToInt(BitSet::cardinality).toArray();
    context.needs(Math.min(ChunkJoiner.CHUNK_MEMORY, (long) Arrays.stream(counts).sum() << 10));
    DeadRows.write(
        context.sink(),
        pieces.size(),
        n -> StoreVersions.notUnchanged(new DiffPiece(null, pieces.get(n)), picked.get(n), files));

    Packer packer = new Packer(context.sink());
    List<Segment> copies = new ArrayList<>();
    ChunkJoiner joiner = new ChunkJoiner(chunk -> copies.add(Segment.write(chunk, packer)));
    for (int n = 0; n < pieces.size(); n++) {
      if (counts[n] > 0) {
        context.progress(0);
        joiner.add(pieces.get(n).segment().read(files, copied::contains, picked.get(n)));
      }
    }
    joiner.flush();
    packer.finish();
    return new StoreVersions.Stored(copies, copies, counts);
  }

  /** By their rows in the segment. */
  private BitSet pick(SnapshotPart.Piece piece, FileSource files) {
    int[] live = new DiffPiece(null, piece).liveAfter(files).stream().toArray();
    BitSet rows = new BitSet();
    picker.apply(piece.read(files, read::contains)).stream().forEach(n -> rows.set(live[n]));
    return rows;
  }
}
