package org.evenmatch.dataset.diff;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.evenmatch.dataset.segment.DeadRows;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SharedFiles;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/** A stored segment with its live rows in two snapshots, of which one may lack it. */
public record DiffPiece(SnapshotPart.@Nullable Piece before, SnapshotPart.@Nullable Piece after) {
  /** Pairs the pieces that are stored in the same place, whatever batches list them. */
  static List<DiffPiece> pair(List<SnapshotPart.Piece> before, List<SnapshotPart.Piece> after) {
    Map<Part, Deque<SnapshotPart.Piece>> unpaired = new LinkedHashMap<>();
    for (SnapshotPart.Piece piece : before) {
      unpaired.computeIfAbsent(piece.segment().part().bare(), _ -> new ArrayDeque<>(1)).add(piece);
    }
    List<DiffPiece> pieces = new ArrayList<>();
    for (SnapshotPart.Piece piece : after) {
      Deque<SnapshotPart.Piece> same = unpaired.get(piece.segment().part().bare());
      pieces.add(new DiffPiece(same == null ? null : same.poll(), piece));
    }
    unpaired.values().forEach(rest -> rest.forEach(one -> pieces.add(new DiffPiece(one, null))));
    return pieces;
  }

  /** A source for the pieces' segments and dead rows. */
  public static FileSource open(FileSource files, List<DiffPiece> pieces) {
    return new SharedFiles(
        files,
        pieces.stream()
            .flatMap(
                piece ->
                    Stream.concat(
                        Stream.of(piece.segment().file()),
                        Stream.of(piece.before, piece.after)
                            .filter(Objects::nonNull)
                            .flatMap(side -> Stream.ofNullable(side.dead()))
                            .map(DeadRows::file))));
  }

  public Segment segment() {
    return Objects.requireNonNull(after != null ? after : before).segment();
  }

  /** Whether both snapshots have all its rows. */
  boolean isWholeInBoth() {
    return rows(before) == segment().rows() && rows(after) == segment().rows();
  }

  /** At least so many rows are live on one side only. Mostly it is just so many. */
  public int leastOneSided() {
    return Math.abs(rows(before) - rows(after));
  }

  int mostOneSided() {
    int live = rows(before) + rows(after);
    return Math.min(live, 2 * segment().rows() - live);
  }

  /** The rows that are live on one side only. */
  public BitSet oneSided(FileSource files) {
    BitSet rows = live(before, files);
    rows.xor(liveAfter(files));
    return rows;
  }

  BitSet liveAfter(FileSource files) {
    return live(after, files);
  }

  private static int rows(SnapshotPart.@Nullable Piece side) {
    return side == null ? 0 : side.rows();
  }

  private static BitSet live(SnapshotPart.@Nullable Piece side, FileSource files) {
    if (side == null) {
      return new BitSet();
    }
    DeadRows dead = side.dead();
    BitSet rows = dead == null ? new BitSet() : dead.read(files);
    rows.flip(0, side.segment().rows());
    return rows;
  }
}
