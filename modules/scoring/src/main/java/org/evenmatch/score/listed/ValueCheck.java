package org.evenmatch.score.listed;

import org.evenmatch.base.Waits;

/** A condition that is decided from two values' bytes, sooner than a result could be looked up. */
abstract class ValueCheck extends PairCheck {
  ValueCheck(PairWindow window, Field field) {
    super(window, field);
  }

  /** Whether the condition holds between two of the field's values. */
  abstract boolean holds(int one, int other);

  /** Those of some pairs in which the condition holds between any two values. */
  final long tryAll(long pairs) {
    long holding = 0;
    for (long rest = pairs; rest != 0; rest &= rest - 1) {
      int pair = Long.numberOfTrailingZeros(rest);
      holding |= holdsForAny(window.left[pair], window.right[pair]) ? 1L << pair : 0;
    }
    return holding;
  }

  boolean holdsForAny(int one, int other) {
    for (int a = field.first(one), end = field.end(one); a < end; a++) {
      Waits.checkInterrupt();
      for (int b = field.first(other), otherEnd = field.end(other); b < otherEnd; b++) {
        if (holds(a, b)) {
          return true;
        }
      }
    }
    return false;
  }
}
