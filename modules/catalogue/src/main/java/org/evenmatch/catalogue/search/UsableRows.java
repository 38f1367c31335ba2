package org.evenmatch.catalogue.search;

import java.util.stream.IntStream;
import org.evenmatch.analysis.ChunkSlicer;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;

/**
 * Prepares stored rows, except those that the job refuses. The job committed, so those are dead.
 */
final class UsableRows {
  /** Takes {@code count} rows, from row {@code first} on. */
  interface Listener {
    void accept(int first, int count, PreparedChunk prepared);
  }

  private final Preparer preparer;
  private final RecordChunk chunk;
  private final Listener listener;
  private int next;
  private boolean listening;

  private UsableRows(Preparer preparer, RecordChunk chunk, Listener listener) {
    this.preparer = preparer;
    this.chunk = chunk;
    this.listener = listener;
  }

  static void prepare(Preparer preparer, RecordChunk chunk, Listener listener) {
    new UsableRows(preparer, chunk, listener).prepareUpTo(chunk.rows());
  }

  private void prepareUpTo(int end) {
    try {
      ChunkSlicer.prepare(
          preparer,
          end - next == chunk.rows()
              ? chunk
              : Chunks.select(chunk, IntStream.range(next, end).toArray()),
          this::give);
    } catch (Failure failure) {
      if (listening || failure.kind() != Failure.Kind.BAD_INPUT) {
        throw failure;
      }
      if (end - next > 1) {
        prepareUpTo((next + end) / 2);
        prepareUpTo(end);
      }
      next = end;
    }
  }

  private void give(Column ids, PreparedChunk prepared) {
    // Both are made on their first call, which may refuse a row.
    var _ = prepared.keys();
    var _ = prepared.compared();
    listening = true;
    listener.accept(next, ids.rows(), prepared);
    listening = false;
    next += ids.rows();
  }
}
