package org.evenmatch.score.measure;

/**
 * All levels of one kind in one comparison, for one thread. A comparison's level is the lowest that
 * any of its measures gives for any two values.
 *
 * @param <I> an immutable index of some distinct values
 */
public interface Measure<I> {
  /** The level when none of this measure's levels holds; above every real one. */
  int NONE = Byte.MAX_VALUE;

  I index(Dictionary values);

  long heapBytes(I index);

  /** See {@link org.evenmatch.score.Scorer.Rows#scratchBytes}. */
  default long scratchBytes(I index) {
    return 0;
  }

  /** Reports every pair of values for which a level holds. */
  void join(I left, I right, HitSink hits);

  /** About how many nanoseconds {@link #join} takes for two values of this many code points. */
  double cost(double length);
}
