package org.evenmatch.dataset;

import java.util.List;
import java.util.Set;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.FlowContext;

/** Cuts a snapshot's live records into the parts that a flow's first tasks read. */
public final class SnapshotParts {
  private static final Shares.Limits ROWS =
      new Shares.Limits(RecordChunk.MAX_ROWS / 2, 5L * RecordChunk.MAX_ROWS);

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
    double rowWeight =
        1 + (double) snapshot.rawBytes(fields) / Math.max(1, snapshot.rows()) / ROW_BYTES;
    return Shares.plan(
            flow,
            "snapshot-parts",
            Settlement.settle(flow, snapshot),
            piece -> piece.segment().file(),
            piece -> (long) (piece.rows() * rowWeight) + SEGMENT_ROWS,
            ROWS)
        .stream()
        .map(share -> new Placed(new SnapshotPart(share.items()), share.worker()))
        .toList();
  }
}
