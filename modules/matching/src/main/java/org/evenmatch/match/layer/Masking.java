package org.evenmatch.match.layer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.result.Gone;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayerMerge;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * Adds a round's versions to what has {@link Gone}. One stage sends their rows, and another writes
 * the table's new layer. Neither reads a result file.
 */
final class Masking {
  private static final int ROWS_PER_WRITER = 1 << 17;
  private static final int MOST_WRITERS = 1024;
  private static final double NANOS_PER_RECORD = 5000;
  private static final double NANOS_PER_ROW = 300;

  private Masking() {}

  /**
   * Starts the stages.
   *
   * @param rowsEach about how many rows a version has
   * @param largeRows see {@link LayerMerge#forUpdate}
   */
  static Supplier<Gone> start(
      FlowContext flow,
      Gone old,
      List<SnapshotParts.Placed> parts,
      int round,
      int rowsEach,
      long largeRows) {
    long went = parts.stream().mapToLong(placed -> placed.part().rows()).sum();
    if (went == 0) {
      return () -> old;
    }
    LayerMerge merge = LayerMerge.forUpdate(old.table(), went * rowsEach, largeRows);
    long rows = went * rowsEach + merge.rows();
    int shards = Math.clamp(Math.ceilDiv(rows, ROWS_PER_WRITER), 1, MOST_WRITERS);
    List<Task<Long>> senders = new ArrayList<>();
    for (SnapshotParts.Placed placed : parts) {
      SendMasked work = new SendMasked(placed.part(), round, shards);
      double cost = NANOS_PER_RECORD * placed.part().rows();
      senders.add(new Task<>(work, List.of(), placed.worker(), 0, cost));
    }
    Stage<Long> sent = flow.submit("send-masked", Long.class, senders);
    List<Task<SortedTable>> writers = new ArrayList<>();
    for (FlowContext.Route route : flow.exchange(sent, shards, 1)) {
      HashSpan span = HashSpan.part(writers.size(), shards);
      WriteMask work = new WriteMask(merge.within(span), span, writers.size());
      writers.add(
          new Task<>(
              work, List.of(route.input()), route.worker(), 0, NANOS_PER_ROW * rows / shards));
    }
    Stage<SortedTable> written = flow.submit("write-mask", SortedTable.class, writers);
    return () -> {
      SortedTable layer =
          SortedTable.concat(
              written.await().stream().map(Stage.Accepted::summary).toList(), merge.format());
      long added = sent.await().stream().mapToLong(Stage.Accepted::summary).sum();
      if (layer.rows() != merge.rows() + added) {
        throw new Failure(
            Failure.Kind.INTERNAL,
            "the mask took %d of %d rows".formatted(layer.rows() - merge.rows(), added));
      }
      flow.release(sent);
      return new Gone(merge.applyTo(old.table(), layer), old.records() + went, round);
    };
  }
}
