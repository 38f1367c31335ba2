package org.evenmatch.dataset.read;

import java.util.List;
import java.util.Set;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.FlowContext;

/** Cuts a snapshot's live records into the parts that a flow's first tasks read. */
public final class SnapshotParts {
  private static final long LEAST_ROWS = RecordChunk.MAX_ROWS / 2;
  private static final long MOST_ROWS = 5L * RecordChunk.MAX_ROWS;

  /** Each part costs the leader time, so parts grow with a large cluster, up to about a second. */
  private static final long LEAST_ROWS_PER_THREAD = 500;

  private static final long MOST_ROWS_IF_LARGE = 7L * RecordChunk.MAX_ROWS;

  /** Opening a segment costs about as much as this many rows. */
  private static final int SEGMENT_ROWS = 64;

  /** This many bytes cost about as much as one more row. */
  private static final int ROW_BYTES = 512;

  /** A part and the id of the worker that should read it. */
  public record Placed(SnapshotPart part, String worker) {}

  private SnapshotParts() {}

  /**
   * Settles replaced and deleted rows, and places the rest evenly. A worker's parts are adjacent. A
   * snapshot without live records has no parts. A flow calls this once.
   */
  public static List<Placed> plan(FlowContext flow, Snapshot snapshot, Set<String> fields) {
    return place(flow, "snapshot-parts", DeadRowResolver.settle(flow, snapshot), snapshot, fields);
  }

  /** Places pieces whose records are about as large as a snapshot's. */
  public static List<Placed> place(
      FlowContext flow,
      String name,
      List<SnapshotPart.Piece> pieces,
      Snapshot snapshot,
      Set<String> fields) {
    double rowWeight =
        1 + (double) snapshot.rawBytes(fields) / Math.max(1, snapshot.rows()) / ROW_BYTES;
    long least =
        Math.clamp(
            LEAST_ROWS_PER_THREAD * Placement.threads(flow.workers()),
            LEAST_ROWS,
            MOST_ROWS_IF_LARGE);
    return cut(
        flow, name, pieces, rowWeight, new FileShares.Limits(least, Math.max(least, MOST_ROWS)));
  }

  /** Places all rows, replaced and deleted ones too, in about one part for each thread. */
  public static List<Placed> unsettled(FlowContext flow, Snapshot snapshot) {
    List<SnapshotPart.Piece> pieces =
        snapshot.batches().stream()
            .flatMap(batch -> batch.segments().stream())
            .map(segment -> new SnapshotPart.Piece(segment, segment.rows(), null))
            .toList();
    long weight = pieces.stream().mapToLong(piece -> piece.rows() + SEGMENT_ROWS).sum();
    long rows = Math.max(2 * LEAST_ROWS, weight * 5 / 4 / Placement.threads(flow.workers()));
    return cut(flow, "unsettled-parts", pieces, 1, new FileShares.Limits(rows, rows));
  }

  private static List<Placed> cut(
      FlowContext flow,
      String name,
      List<SnapshotPart.Piece> pieces,
      double rowWeight,
      FileShares.Limits limits) {
    return FileShares.plan(
            flow,
            name,
            pieces,
            piece -> piece.segment().file(),
            piece -> (long) (piece.rows() * rowWeight) + SEGMENT_ROWS,
            limits)
        .stream()
        .map(share -> new Placed(new SnapshotPart(share.items()), share.worker()))
        .toList();
  }
}
