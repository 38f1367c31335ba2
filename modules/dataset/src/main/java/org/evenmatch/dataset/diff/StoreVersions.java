package org.evenmatch.dataset.diff;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.ChunkJoiner;
import org.evenmatch.dataset.segment.DeadRows;
import org.evenmatch.dataset.segment.Packer;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Copies the versions that went and came out of one {@link HashVersions} task's pieces. Its inputs
 * are the answers of {@link JoinVersions}, and the rows that the first task kept.
 *
 * <p>If any version came, its first file has a slot for each piece: the rows that are dead or came.
 */
public record StoreVersions(int task, List<DiffPiece> pieces, DiffFields fields, int keptPartition)
    implements Work<StoreVersions.Stored> {
  /**
   * The copies, with the {@link Packer}'s stand-ins for their files.
   *
   * @param cameByPiece how many rows of each piece came
   */
  public record Stored(List<Segment> went, List<Segment> came, int[] cameByPiece)
      implements Packed {}

  private static final class Side {
    final List<BitSet> rows;
    final List<Segment> copies = new ArrayList<>();
    final ChunkJoiner joiner;

    Side(int pieces, Packer packer) {
      rows = Stream.generate(BitSet::new).limit(pieces).toList();
      joiner = new ChunkJoiner(chunk -> copies.add(Segment.write(chunk, packer)));
    }

    void take(HashVersions.Rows some) {
      BitSet wanted = rows.get(some.piece());
      if (!wanted.isEmpty()) {
        joiner.add(some.among(wanted).chunk());
      }
    }
  }

  @Override
  public Stored run(TaskContext context) {
    FileSource files = DiffPiece.open(context.files(), pieces);
    Packer packer = new Packer(context.sink());
    Side went = new Side(pieces.size(), packer);
    Side came = new Side(pieces.size(), packer);
    List<Side> sides = List.of(went, came);
    context
        .input(0)
        .read(
            task,
            in -> {
              while (in.hasMore()) {
                long place = in.readVar();
                Side side = HashVersions.isAfter(place) ? came : went;
                side.rows.get(HashVersions.piece(place)).set(HashVersions.row(place));
              }
            });
    long versions =
        sides.stream().flatMap(side -> side.rows.stream()).mapToLong(BitSet::cardinality).sum();
    context.needs(Math.min(ChunkJoiner.CHUNK_MEMORY, versions << 10));
    DeadRows.write(
        context.sink(),
        pieces.size(),
        piece -> notUnchanged(pieces.get(piece), came.rows.get(piece), files));
    BitSet done = new BitSet();
    context
        .input(1)
        .read(
            keptPartition,
            in -> {
              while (in.hasMore()) {
                HashVersions.Rows kept = HashVersions.Rows.read(in);
                sides.forEach(side -> side.take(kept));
                done.set(kept.piece());
              }
            });
    for (int piece = 0; piece < pieces.size(); piece++) {
      BitSet wanted = (BitSet) went.rows.get(piece).clone();
      wanted.or(came.rows.get(piece));
      if (!done.get(piece) && !wanted.isEmpty()) {
        context.progress(0);
        RecordChunk chunk = pieces.get(piece).segment().read(files, fields::has, wanted);
        HashVersions.Rows rows = new HashVersions.Rows(piece, wanted.stream().toArray(), chunk);
        sides.forEach(side -> side.take(rows));
      }
    }
    sides.forEach(side -> side.joiner.flush());
    packer.finish();
    return new Stored(
        went.copies, came.copies, came.rows.stream().mapToInt(BitSet::cardinality).toArray());
  }

  /** A piece without a row that came keeps its dead rows, and needs none here. */
  static BitSet notUnchanged(DiffPiece piece, BitSet came, FileSource files) {
    if (came.isEmpty()) {
      return came;
    }
    BitSet rows = piece.liveAfter(files);
    rows.flip(0, piece.segment().rows());
    rows.or(came);
    return rows;
  }
}
