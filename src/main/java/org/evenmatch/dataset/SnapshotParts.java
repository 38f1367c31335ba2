package org.evenmatch.dataset;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.FlowContext;

/** Cuts a snapshot's live records into the parts that a flow's first tasks read. */
public final class SnapshotParts {
  private static final int PARTS_PER_THREAD = 4;
  private static final long MIN_PART_WEIGHT = RecordChunk.MAX_ROWS / 2;
  private static final long MAX_PART_WEIGHT = 5L * RecordChunk.MAX_ROWS;

  /** Opening a segment costs about as much as this many rows. */
  private static final int SEGMENT_WEIGHT = 64;

  /** A row of this many bytes weighs as much as one more row. */
  private static final int BYTES_PER_WEIGHT = 512;

  /** A part and the id of the worker that should read it. */
  public record Placed(SnapshotPart part, String worker) {}

  /** One worker's parts, each as the numbers of its pieces. */
  record Share(String worker, List<int[]> parts) {}

  record Layout(List<Share> shares) {}

  private SnapshotParts() {}

  /**
   * Settles replaced and deleted rows, and places the rest evenly. A worker's parts are adjacent. A
   * snapshot without live records has no parts. A flow calls this once.
   */
  public static List<Placed> plan(FlowContext flow, Snapshot snapshot, Set<String> fields) {
    List<SnapshotPart.Piece> pieces = Settlement.settle(flow, snapshot);
    double rowWeight =
        1 + (double) snapshot.rawBytes(fields) / Math.max(1, snapshot.rows()) / BYTES_PER_WEIGHT;
    Layout layout =
        flow.decide(
            "snapshot-parts", Layout.class, () -> layOut(pieces, rowWeight, flow.workers()));
    List<Placed> placed = new ArrayList<>();
    for (Share share : layout.shares()) {
      for (int[] part : share.parts()) {
        placed.add(
            new Placed(
                new SnapshotPart(Arrays.stream(part).mapToObj(pieces::get).toList()),
                share.worker()));
      }
    }
    return placed;
  }

  private static Layout layOut(
      List<SnapshotPart.Piece> pieces, double rowWeight, List<FlowContext.Worker> workers) {
    long[] weights =
        pieces.stream()
            .mapToLong(piece -> (long) (piece.rows() * rowWeight) + SEGMENT_WEIGHT)
            .toArray();
    long total = Arrays.stream(weights).sum();
    int[] heaviestFirst = IntStream.range(0, weights.length).toArray();
    IntArrays.stableSort(heaviestFirst, (a, b) -> Long.compare(weights[b], weights[a]));
    // A small snapshot stays on few workers, since each further one costs more than it saves.
    List<FlowContext.Worker> used =
        workers.subList(0, Math.clamp(total / (MIN_PART_WEIGHT / 4), 1, workers.size()));
    Placement placement = new Placement(used, total);
    Map<String, IntArrayList> byWorker = new LinkedHashMap<>();
    used.forEach(worker -> byWorker.put(worker.id(), new IntArrayList()));
    for (int piece : heaviestFirst) {
      String worker =
          placement.assign(pieces.get(piece).segment().file().holders(), weights[piece]).id();
      Objects.requireNonNull(byWorker.get(worker)).add(piece);
    }
    long target =
        Math.clamp(
            total / Placement.threads(workers) / PARTS_PER_THREAD,
            MIN_PART_WEIGHT,
            MAX_PART_WEIGHT);
    List<Share> shares = new ArrayList<>();
    byWorker.forEach((worker, own) -> shares.add(new Share(worker, cut(own, weights, target))));
    return new Layout(shares);
  }

  private static List<int[]> cut(IntArrayList pieces, long[] weights, long target) {
    List<int[]> parts = new ArrayList<>();
    for (int first = 0, end = 0; first < pieces.size(); first = end) {
      long weight = weights[pieces.getInt(end++)];
      while (end < pieces.size() && weight + weights[pieces.getInt(end)] <= target) {
        weight += weights[pieces.getInt(end++)];
      }
      parts.add(pieces.subList(first, end).toIntArray());
    }
    return parts;
  }
}
