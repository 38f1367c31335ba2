package org.evenmatch.score;

import org.evenmatch.record.Column;
import org.evenmatch.score.measure.PackedLists;

/**
 * Turns two strips of rows into pages, for one thread. See {@link Scorer} for the orders and the
 * cost.
 *
 * @param <S> what it makes of a strip, which is immutable
 */
interface Tiler<S> {
  /**
   * An indexed strip.
   *
   * @param tableBytes the most that its joins with another strip keep
   */
  record Indexed<S>(S strip, long heapBytes, long scratchBytes, long tableBytes) {}

  /** Receives the pages of two strips, each with all columns, from the first row to the last. */
  interface Pages {
    void accept(int firstRow, int rows, CodePage page);
  }

  /** See {@link Scorer#pack}. Only its result may be indexed. */
  default Column[] pack(Column[] fields) {
    return PackedLists.unpack(fields);
  }

  Indexed<S> index(Column[] fields, int firstRow, int rows);

  void score(S left, int rows, S right, int columns, SkippedPairs skips, Pages pages);

  /** See {@link Scorer#keepFrom}. */
  default void keepFrom(double score) {}

  int[] order(Column[] fields);

  int[] sortFields(Column[] sample, int blockSize);

  int[] sort(Column[] fields, int[] sortFields);

  double cost(Column[] fields, int firstRow, int rows);
}
