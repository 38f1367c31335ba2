package org.evenmatch.score.measure;

import org.jspecify.annotations.Nullable;

/**
 * Joins one field of two strips under some conditions of one kind, for one thread.
 *
 * @param <I> an immutable index of a strip's field
 */
interface Joiner<I> {
  /**
   * For one condition, the right rows with which it holds for each left value. Of a strip with
   * itself, a line need be right only after the value's first row.
   */
  interface ValueLines {
    /** Null stands for a line without bits. The next call may change the line. */
    long @Nullable [] of(int leftValue);
  }

  I index(FieldLists field);

  long heapBytes(I index);

  /** See {@link org.evenmatch.score.Scorer.Rows#scratchBytes}. */
  default long scratchBytes(I index) {
    return 0;
  }

  /** How many lines a join keeps at most for each left value. */
  int keptLines();

  /** The lines of each condition. */
  ValueLines[] join(I left, I right);

  /** About the nanoseconds that one left value of this many bytes takes for each right row. */
  double cost(double length, double rightValuesPerRow, double distinctShare);
}
