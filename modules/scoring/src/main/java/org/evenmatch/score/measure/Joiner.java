package org.evenmatch.score.measure;

import org.jspecify.annotations.Nullable;

/**
 * Joins one field of two strips under some conditions of one kind, for one thread.
 *
 * @param <I> an immutable index of a strip's field
 */
interface Joiner<I> {
  /**
   * For one condition, the right rows with which it holds for each left value. Only the union of a
   * list's lines need be right, and of a strip with itself only after the list's first row.
   */
  interface ValueLines {
    /** Null stands for a line without bits. The next call may change the line. */
    long @Nullable [] of(int leftValue);

    /**
     * If not, the value's line has no bits. It is asked of all values in turn, and should be quick.
     */
    boolean mayHit(int leftValue);
  }

  I index(FieldLists field);

  /** Only a {@link SharedEditJoiner} has a second field. */
  default I index(FieldLists field, FieldLists guest) {
    return index(field);
  }

  long heapBytes(I index);

  /** See {@link org.evenmatch.score.Scorer.Rows#scratchBytes}. */
  default long scratchBytes(I index) {
    return 0;
  }

  /** The most lines that a join keeps for this left side. */
  long keptLines(I left);

  /** The lines of each condition. */
  ValueLines[] join(I left, I right);

  /** About the nanoseconds a pair that joins take between strips like this sample. */
  double cost(FieldLists sample);
}
