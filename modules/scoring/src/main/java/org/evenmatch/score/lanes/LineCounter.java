package org.evenmatch.score.lanes;

import static jdk.incubator.vector.VectorOperators.XOR;
import static org.evenmatch.score.lanes.Lines.LONGS;
import static org.evenmatch.score.lanes.Lines.STEP;

import jdk.incubator.vector.LongVector;

/** Counts for each column how many {@link Lines} have its bit, with a line for each digit. */
@SuppressWarnings("ReferenceEquality") // One array stands for no line.
public final class LineCounter {
  /** The binary digits of a count. */
  public static final int DIGITS = 7;

  /** The most lines that it can count. */
  public static final int MOST = (1 << DIGITS) - 1;

  private final long[] nothing;

  /** For each digit, two lines whose sum is not taken yet. Either may be {@link #nothing}. */
  private final long[][] held = new long[DIGITS + 1][];

  private final long[][] waiting = new long[DIGITS + 1][];

  /** For each digit, room for its sum and for two carries. */
  private final long[][] room;

  /** For lines of so many words. */
  public LineCounter(int words) {
    nothing = new long[words];
    room = new long[3 * DIGITS][words];
  }

  /**
   * Finds the columns from a word on whose count reaches {@code need} or their own need.
   *
   * @param needs for each digit, the columns whose need has it, and then those whose need has
   *     neither it nor a higher one. There is one more of the latter.
   */
  public void reach(long[][] lines, int count, long[][] needs, int need, int from, long[] hits) {
    int digits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    for (int digit = 0; digit <= digits; digit++) {
      held[digit] = waiting[digit] = nothing;
    }
    for (int line = 0; line < count; line++) {
      add(0, lines[line], from);
    }
    long[] ownBorrow = nothing;
    long[] borrow = nothing;
    for (int digit = 0; digit < digits; digit++) {
      if (waiting[digit] != nothing) {
        add(digit, nothing, from);
      }
      subtract(held[digit], needs[digit], -(need >> digit & 1L), ownBorrow, borrow, from, hits);
      ownBorrow = hits;
      borrow = room[1];
    }
    finish(needs[DIGITS + digits], need > count ? 0 : -1, from, hits);
  }

  private void add(int lowest, long[] line, int from) {
    long[] carry = line;
    int digit = lowest;
    for (; waiting[digit] != nothing; digit++) {
      int next = digit + 1;
      long[] out = room[3 * next + (held[next] == nothing ? 0 : waiting[next] == nothing ? 1 : 2)];
      addThree(held[digit], waiting[digit], carry, room[3 * digit], out, from);
      held[digit] = room[3 * digit];
      waiting[digit] = nothing;
      carry = out;
    }
    (held[digit] == nothing ? held : waiting)[digit] = carry;
  }

  private static void addThree(long[] a, long[] b, long[] c, long[] sum, long[] carry, int from) {
    for (int word = from; word < sum.length; word += STEP) {
      LongVector one = LongVector.fromArray(LONGS, a, word);
      LongVector two = LongVector.fromArray(LONGS, b, word);
      LongVector three = LongVector.fromArray(LONGS, c, word);
      LongVector odd = one.lanewise(XOR, two);
      odd.lanewise(XOR, three).intoArray(sum, word);
      one.and(two).or(odd.and(three)).intoArray(carry, word);
    }
  }

  /** A count reaches a need if subtracting the need leaves no borrow. */
  private void subtract(
      long[] digit,
      long[] own,
      long common,
      long[] ownBorrow,
      long[] borrow,
      int from,
      long[] out) {
    long[] commonOut = room[1];
    LongVector all = LongVector.broadcast(LONGS, common);
    for (int word = from; word < out.length; word += STEP) {
      LongVector zero = LongVector.fromArray(LONGS, digit, word).not();
      LongVector each = LongVector.fromArray(LONGS, own, word);
      zero.and(each)
          .or(zero.or(each).and(LongVector.fromArray(LONGS, ownBorrow, word)))
          .intoArray(out, word);
      zero.and(all)
          .or(zero.or(all).and(LongVector.fromArray(LONGS, borrow, word)))
          .intoArray(commonOut, word);
    }
  }

  private void finish(long[] ownFits, long commonFits, int from, long[] hits) {
    long[] borrow = room[1];
    LongVector fits = LongVector.broadcast(LONGS, commonFits);
    for (int word = from; word < hits.length; word += STEP) {
      LongVector own = LongVector.fromArray(LONGS, hits, word).not();
      own.and(LongVector.fromArray(LONGS, ownFits, word))
          .or(LongVector.fromArray(LONGS, borrow, word).not().and(fits))
          .intoArray(hits, word);
    }
  }
}
