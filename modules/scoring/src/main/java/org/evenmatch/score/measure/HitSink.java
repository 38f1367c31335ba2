package org.evenmatch.score.measure;

/**
 * Receives the pairs of values for which a level holds, by their ids in two dictionaries. A pair
 * may come more than once, and its lowest level counts.
 */
public interface HitSink {
  /** Receives up to 64 pairs at once, by the values' places in two lists. */
  interface Words {
    /** Adds a left value with the right value {@code firstRight + b} for each set bit b. */
    void addRights(int left, int firstRight, long bits, int level);

    /** Adds the left value {@code firstLeft + b} for each set bit b with a right value. */
    void addLefts(int firstLeft, long bits, int right, int level);
  }

  /** {@link Measure#NONE} changes nothing. */
  void add(int leftValue, int rightValue, int level);

  /** Takes each side's values in the order in which a kernel numbers them. */
  default Words inOrder(int[] leftValues, int[] rightValues) {
    return new Words() {
      @Override
      public void addRights(int left, int firstRight, long bits, int level) {
        for (long rest = bits; rest != 0; rest &= rest - 1) {
          add(leftValues[left], rightValues[firstRight + Long.numberOfTrailingZeros(rest)], level);
        }
      }

      @Override
      public void addLefts(int firstLeft, long bits, int right, int level) {
        for (long rest = bits; rest != 0; rest &= rest - 1) {
          add(leftValues[firstLeft + Long.numberOfTrailingZeros(rest)], rightValues[right], level);
        }
      }
    };
  }
}
