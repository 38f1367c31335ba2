package org.evenmatch.analysis;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;

/**
 * Prepares a chunk in short runs of rows, whose derived fields and keys stay small and in cache.
 */
public final class ChunkSlicer {
  private static final int ROWS = 512;
  private static final long BYTES = 512 << 10;
  private static final long KEYS = 1 << 16;

  /** Runs may be up to so many times as long, if the task has so much memory for each time. */
  private static final int MOST_STRETCH = 4;

  private static final long MEMORY_PER_STRETCH = 8 << 20;

  /** A key's hash, and its copies while it is written out. */
  private static final int HEAP_PER_KEY = 80;

  private ChunkSlicer() {}

  /** Gives the ids and the prepared fields of a few records at a time. */
  public static void prepare(
      TaskContext context,
      Preparer preparer,
      RecordChunk chunk,
      BiConsumer<Column, PreparedChunk> listener) {
    slice(preparer, chunk, 1, () -> context.progress(0), context::needs, listener);
  }

  /**
   * The same in longer runs, in which more values repeat. Their length depends on the node's
   * memory, so the task's output must not depend on where a run ends.
   */
  static void prepareInLongRuns(
      TaskContext context,
      Preparer preparer,
      RecordChunk chunk,
      BiConsumer<Column, PreparedChunk> listener) {
    int stretch = Math.clamp(context.memory() / MEMORY_PER_STRETCH, 1, MOST_STRETCH);
    slice(preparer, chunk, stretch, () -> context.progress(0), context::needs, listener);
  }

  /** The same outside a task. */
  public static void prepare(
      Preparer preparer, RecordChunk chunk, BiConsumer<Column, PreparedChunk> listener) {
    slice(preparer, chunk, 1, Waits::checkInterrupt, _ -> {}, listener);
  }

  private static void slice(
      Preparer preparer,
      RecordChunk chunk,
      int stretch,
      Runnable check,
      LongConsumer needs,
      BiConsumer<Column, PreparedChunk> listener) {
    long bytes =
        1 + preparer.growth() * chunk.fields().values().stream().mapToLong(Column::byteSize).sum();
    int mostRows = Math.clamp(stretch * BYTES * chunk.rows() / bytes, 1, stretch * ROWS);
    int rows = mostRows;
    for (int from = 0; from < chunk.rows(); ) {
      RecordChunk slice = rows(chunk, from, Math.min(chunk.rows(), from + rows));
      PreparedChunk prepared = preparer.prepare(slice, check);
      long keys = prepared.keyCount();
      if (keys > KEYS && slice.rows() > 1) {
        rows = slice.rows() / 2;
        continue;
      }
      needs.accept(HEAP_PER_KEY * keys);
      listener.accept(slice.ids(), prepared);
      check.run();
      from += slice.rows();
      rows = keys < KEYS / 4 ? Math.min(mostRows, 2 * rows) : rows;
    }
  }

  /** Like {@link #prepare}, but stops quietly at a bad record, which may be a replaced one. */
  static void sample(
      TaskContext context,
      Preparer preparer,
      RecordChunk chunk,
      BiConsumer<Column, PreparedChunk> listener) {
    try {
      prepare(context, preparer, chunk, listener);
    } catch (Failure e) {
      // If the record is live, the keys stage refuses it.
      if (e.kind() != Failure.Kind.BAD_INPUT) {
        throw e;
      }
    }
  }

  private static RecordChunk rows(RecordChunk chunk, int from, int to) {
    Map<String, Column> fields = new HashMap<>();
    chunk.fields().forEach((name, column) -> fields.put(name, rows(column, from, to)));
    return new RecordChunk(rows(chunk.ids(), from, to), fields, new BitSet());
  }

  private static Column rows(Column column, int from, int to) {
    int first = column.rowStarts()[from];
    int end = column.rowStarts()[to];
    return new Column(
        to - from,
        fromZero(column.rowStarts(), from, to),
        fromZero(column.valueStarts(), first, end),
        Arrays.copyOfRange(column.bytes(), column.start(first), column.start(end)));
  }

  private static int[] fromZero(int[] starts, int first, int last) {
    int[] shifted = Arrays.copyOfRange(starts, first, last + 1);
    int shift = starts[first];
    for (int i = 0; i < shifted.length; i++) {
      shifted[i] -= shift;
    }
    return shifted;
  }
}
