package org.evenmatch.score.lanes;

import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.evenmatch.score.lanes.Lines.LONGS;
import static org.evenmatch.score.lanes.Lines.STEP;

import jdk.incubator.vector.LongVector;

/** Counts for each column how many {@link Lines} have its bit, with a vector for each digit. */
public final class LineCounter {
  /** The binary digits of a count. */
  public static final int DIGITS = 7;

  /** The most lines that it can count. */
  public static final int MOST = (1 << DIGITS) - 1;

  private final long[] digits = new long[DIGITS * STEP];

  /**
   * Finds the columns whose count reaches {@code need} or their own need, and tells whether there
   * is any.
   *
   * @param needs the columns' own needs, as one line for each digit, end to end
   */
  public boolean reach(long[][] lines, int count, long[] needs, int need, int from, long[] hits) {
    boolean any = false;
    for (int word = from; word < hits.length; word += STEP) {
      count(lines, count, word);
      any |= compare(needs, need, word, hits);
    }
    return any;
  }

  private void count(long[][] lines, int count, int word) {
    LongVector d0 = LongVector.zero(LONGS);
    LongVector d1 = d0;
    LongVector d2 = d0;
    LongVector d3 = d0;
    LongVector d4 = d0;
    LongVector d5 = d0;
    LongVector d6 = d0;
    for (int line = 0; line < count; line++) {
      LongVector carry0 = LongVector.fromArray(LONGS, lines[line], word);
      LongVector carry1 = d0.and(carry0);
      LongVector carry2 = d1.and(carry1);
      LongVector carry3 = d2.and(carry2);
      LongVector carry4 = d3.and(carry3);
      LongVector carry5 = d4.and(carry4);
      d6 = d6.or(d5.and(carry5));
      d5 = d5.lanewise(XOR, carry5);
      d4 = d4.lanewise(XOR, carry4);
      d3 = d3.lanewise(XOR, carry3);
      d2 = d2.lanewise(XOR, carry2);
      d1 = d1.lanewise(XOR, carry1);
      d0 = d0.lanewise(XOR, carry0);
    }
    d0.intoArray(digits, 0);
    d1.intoArray(digits, STEP);
    d2.intoArray(digits, 2 * STEP);
    d3.intoArray(digits, 3 * STEP);
    d4.intoArray(digits, 4 * STEP);
    d5.intoArray(digits, 5 * STEP);
    d6.intoArray(digits, 6 * STEP);
  }

  /** A count reaches a need if subtracting the need leaves no borrow. */
  private boolean compare(long[] needs, int need, int word, long[] hits) {
    LongVector ownBorrow = LongVector.zero(LONGS);
    LongVector borrow = ownBorrow;
    for (int digit = 0; digit < DIGITS; digit++) {
      LongVector zero = LongVector.fromArray(LONGS, digits, digit * STEP).not();
      LongVector own = LongVector.fromArray(LONGS, needs, digit * hits.length + word);
      LongVector common = LongVector.broadcast(LONGS, -(long) (need >> digit & 1));
      ownBorrow = zero.and(own).or(zero.or(own).and(ownBorrow));
      borrow = zero.and(common).or(zero.or(common).and(borrow));
    }
    LongVector found = ownBorrow.and(borrow).not();
    found.intoArray(hits, word);
    return found.reduceLanes(OR) != 0;
  }
}
