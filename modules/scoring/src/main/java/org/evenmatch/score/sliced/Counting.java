package org.evenmatch.score.sliced;

import static jdk.incubator.vector.IntVector.broadcast;
import static jdk.incubator.vector.IntVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.evenmatch.score.sliced.Plane.BYTES;
import static org.evenmatch.score.sliced.Plane.INTS;
import static org.evenmatch.score.sliced.Plane.MEMORY;
import static org.evenmatch.score.sliced.Plane.ORDER;
import static org.evenmatch.score.sliced.Plane.STEP;
import static org.evenmatch.score.sliced.Plane.STRIP;
import static org.evenmatch.score.sliced.Plane.at;

import jdk.incubator.vector.IntVector;

/** Kernels that count and compare in every lane. Planes and numbers are given by their offsets. */
final class Counting {
  private Counting() {}

  /** Sets some planes to all zeros or all ones, for {@code bits} of 0 or -1. */
  static void fill(long base, int first, int planes, int bits) {
    IntVector value = broadcast(INTS, bits);
    for (int plane = 0; plane < planes; plane++) {
      value.intoMemorySegment(MEMORY, at(base, first + plane * BYTES), ORDER);
    }
  }

  /** Flips the bits of {@code value} in some lanes of a number. */
  static void flip(long base, int number, int value, int lanes) {
    IntVector chosen = fromMemorySegment(INTS, MEMORY, at(base, lanes), ORDER);
    for (int rest = value; rest != 0; rest &= rest - 1) {
      long plane = at(base, number + Integer.numberOfTrailingZeros(rest) * BYTES);
      fromMemorySegment(INTS, MEMORY, plane, ORDER)
          .lanewise(XOR, chosen)
          .intoMemorySegment(MEMORY, plane, ORDER);
    }
  }

  /**
   * Counts the set bits in a multiple of eight planes of a table, with carry-save adders.
   *
   * @param keep -1 to add to the number, and 0 to replace it
   */
  static void count(long base, int table, char[] planes, int from, int to, int number, int keep) {
    long sum = at(base, number);
    IntVector kept = broadcast(INTS, keep);
    IntVector bit0 = fromMemorySegment(INTS, MEMORY, sum, ORDER).and(kept);
    IntVector bit1 = fromMemorySegment(INTS, MEMORY, sum + STEP, ORDER).and(kept);
    IntVector bit2 = fromMemorySegment(INTS, MEMORY, sum + 2 * STEP, ORDER).and(kept);
    IntVector bit3 = fromMemorySegment(INTS, MEMORY, sum + 3 * STEP, ORDER).and(kept);
    IntVector bit4 = fromMemorySegment(INTS, MEMORY, sum + 4 * STEP, ORDER).and(kept);
    IntVector bit5 = fromMemorySegment(INTS, MEMORY, sum + 5 * STEP, ORDER).and(kept);
    IntVector bit6 = fromMemorySegment(INTS, MEMORY, sum + 6 * STEP, ORDER).and(kept);
    IntVector bit7 = fromMemorySegment(INTS, MEMORY, sum + 7 * STEP, ORDER).and(kept);
    for (int i = from; i < to; i += 8) {
      long plane0 = at(base, table + planes[i] * BYTES);
      long plane1 = at(base, table + planes[i + 1] * BYTES);
      long plane2 = at(base, table + planes[i + 2] * BYTES);
      long plane3 = at(base, table + planes[i + 3] * BYTES);
      long plane4 = at(base, table + planes[i + 4] * BYTES);
      long plane5 = at(base, table + planes[i + 5] * BYTES);
      long plane6 = at(base, table + planes[i + 6] * BYTES);
      long plane7 = at(base, table + planes[i + 7] * BYTES);
      IntVector in0 = fromMemorySegment(INTS, MEMORY, plane0, ORDER);
      IntVector in1 = fromMemorySegment(INTS, MEMORY, plane1, ORDER);
      IntVector two0 = bit0.and(in0).or(bit0.or(in0).and(in1));
      bit0 = bit0.lanewise(XOR, in0).lanewise(XOR, in1);
      IntVector in2 = fromMemorySegment(INTS, MEMORY, plane2, ORDER);
      IntVector in3 = fromMemorySegment(INTS, MEMORY, plane3, ORDER);
      IntVector two1 = bit0.and(in2).or(bit0.or(in2).and(in3));
      bit0 = bit0.lanewise(XOR, in2).lanewise(XOR, in3);
      IntVector in4 = fromMemorySegment(INTS, MEMORY, plane4, ORDER);
      IntVector in5 = fromMemorySegment(INTS, MEMORY, plane5, ORDER);
      IntVector two2 = bit0.and(in4).or(bit0.or(in4).and(in5));
      bit0 = bit0.lanewise(XOR, in4).lanewise(XOR, in5);
      IntVector in6 = fromMemorySegment(INTS, MEMORY, plane6, ORDER);
      IntVector in7 = fromMemorySegment(INTS, MEMORY, plane7, ORDER);
      IntVector two3 = bit0.and(in6).or(bit0.or(in6).and(in7));
      bit0 = bit0.lanewise(XOR, in6).lanewise(XOR, in7);
      IntVector four0 = bit1.and(two0).or(bit1.or(two0).and(two1));
      bit1 = bit1.lanewise(XOR, two0).lanewise(XOR, two1);
      IntVector four1 = bit1.and(two2).or(bit1.or(two2).and(two3));
      bit1 = bit1.lanewise(XOR, two2).lanewise(XOR, two3);
      IntVector carry3 = bit2.and(four0).or(bit2.or(four0).and(four1));
      bit2 = bit2.lanewise(XOR, four0).lanewise(XOR, four1);
      IntVector carry4 = bit3.and(carry3);
      bit3 = bit3.lanewise(XOR, carry3);
      IntVector carry5 = bit4.and(carry4);
      bit4 = bit4.lanewise(XOR, carry4);
      IntVector carry6 = bit5.and(carry5);
      bit5 = bit5.lanewise(XOR, carry5);
      IntVector carry7 = bit6.and(carry6);
      bit6 = bit6.lanewise(XOR, carry6);
      bit7 = bit7.lanewise(XOR, carry7);
    }
    bit0.intoMemorySegment(MEMORY, sum, ORDER);
    bit1.intoMemorySegment(MEMORY, sum + STEP, ORDER);
    bit2.intoMemorySegment(MEMORY, sum + 2 * STEP, ORDER);
    bit3.intoMemorySegment(MEMORY, sum + 3 * STEP, ORDER);
    bit4.intoMemorySegment(MEMORY, sum + 4 * STEP, ORDER);
    bit5.intoMemorySegment(MEMORY, sum + 5 * STEP, ORDER);
    bit6.intoMemorySegment(MEMORY, sum + 6 * STEP, ORDER);
    bit7.intoMemorySegment(MEMORY, sum + 7 * STEP, ORDER);
  }

  /**
   * Makes those of some lanes alive in which one number is below another, and says whether any lane
   * is alive.
   *
   * @param orEqual -1 if equal numbers count too, and else 0
   * @param keep -1 to keep the others that are alive, and 0 to drop them
   */
  static boolean keepBelow(long base, int number, int bound, int orEqual, int lanes, int keep) {
    long low = at(base, number);
    long high = at(base, bound);
    long chosen = at(base, lanes);
    long alive = at(base, Workspace.ALIVE);
    IntVector below = broadcast(INTS, orEqual);
    for (int bit = 0; bit < STRIP; bit += BYTES) {
      IntVector clear = fromMemorySegment(INTS, MEMORY, low + bit, ORDER).not();
      IntVector set = fromMemorySegment(INTS, MEMORY, high + bit, ORDER);
      below = clear.and(set).or(clear.or(set).and(below));
    }
    IntVector kept =
        below
            .and(fromMemorySegment(INTS, MEMORY, chosen, ORDER))
            .or(fromMemorySegment(INTS, MEMORY, alive, ORDER).and(broadcast(INTS, keep)));
    kept.intoMemorySegment(MEMORY, alive, ORDER);
    return kept.compare(NE, 0).anyTrue();
  }

  /**
   * Picks the limits of some lanes by their matches, from a table of numbers for {@code fewest} to
   * {@code most} matches. Limits are even.
   *
   * @param keep -1 to keep the limits of other lanes, and 0 to clear them
   */
  static void lookUp(long base, int table, int fewest, int most, int lanes, int keep) {
    long limit = at(base, Workspace.LIMIT);
    long matches = at(base, Workspace.MATCHES);
    IntVector chosen = fromMemorySegment(INTS, MEMORY, at(base, lanes), ORDER);
    IntVector kept = broadcast(INTS, keep);
    IntVector limit1 = fromMemorySegment(INTS, MEMORY, limit + STEP, ORDER).and(kept);
    IntVector limit2 = fromMemorySegment(INTS, MEMORY, limit + 2 * STEP, ORDER).and(kept);
    IntVector limit3 = fromMemorySegment(INTS, MEMORY, limit + 3 * STEP, ORDER).and(kept);
    IntVector limit4 = fromMemorySegment(INTS, MEMORY, limit + 4 * STEP, ORDER).and(kept);
    IntVector limit5 = fromMemorySegment(INTS, MEMORY, limit + 5 * STEP, ORDER).and(kept);
    IntVector limit6 = fromMemorySegment(INTS, MEMORY, limit + 6 * STEP, ORDER).and(kept);
    IntVector limit7 = fromMemorySegment(INTS, MEMORY, limit + 7 * STEP, ORDER).and(kept);
    for (int m = fewest; m <= most; m++) {
      long low = at(base, Workspace.NIBBLES + (m & 15) * 4 * BYTES);
      long high = at(base, Workspace.NIBBLES + (m >> 4) * 4 * BYTES);
      long entry = at(base, table + (m - fewest) * STRIP);
      IntVector equal = chosen;
      equal =
          equal.and(
              fromMemorySegment(INTS, MEMORY, matches, ORDER)
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, low, ORDER)));
      equal =
          equal.and(
              fromMemorySegment(INTS, MEMORY, matches + STEP, ORDER)
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, low + STEP, ORDER)));
      equal =
          equal.and(
              fromMemorySegment(INTS, MEMORY, matches + 2 * STEP, ORDER)
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, low + 2 * STEP, ORDER)));
      equal =
          equal.and(
              fromMemorySegment(INTS, MEMORY, matches + 3 * STEP, ORDER)
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, low + 3 * STEP, ORDER)));
      equal =
          equal.and(
              fromMemorySegment(INTS, MEMORY, matches + 4 * STEP, ORDER)
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, high, ORDER)));
      equal =
          equal.and(
              fromMemorySegment(INTS, MEMORY, matches + 5 * STEP, ORDER)
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, high + STEP, ORDER)));
      equal =
          equal.and(
              fromMemorySegment(INTS, MEMORY, matches + 6 * STEP, ORDER)
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, high + 2 * STEP, ORDER)));
      equal =
          equal.and(
              fromMemorySegment(INTS, MEMORY, matches + 7 * STEP, ORDER)
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, high + 3 * STEP, ORDER)));
      limit1 = limit1.or(equal.and(fromMemorySegment(INTS, MEMORY, entry + STEP, ORDER)));
      limit2 = limit2.or(equal.and(fromMemorySegment(INTS, MEMORY, entry + 2 * STEP, ORDER)));
      limit3 = limit3.or(equal.and(fromMemorySegment(INTS, MEMORY, entry + 3 * STEP, ORDER)));
      limit4 = limit4.or(equal.and(fromMemorySegment(INTS, MEMORY, entry + 4 * STEP, ORDER)));
      limit5 = limit5.or(equal.and(fromMemorySegment(INTS, MEMORY, entry + 5 * STEP, ORDER)));
      limit6 = limit6.or(equal.and(fromMemorySegment(INTS, MEMORY, entry + 6 * STEP, ORDER)));
      limit7 = limit7.or(equal.and(fromMemorySegment(INTS, MEMORY, entry + 7 * STEP, ORDER)));
    }
    limit1.intoMemorySegment(MEMORY, limit + STEP, ORDER);
    limit2.intoMemorySegment(MEMORY, limit + 2 * STEP, ORDER);
    limit3.intoMemorySegment(MEMORY, limit + 3 * STEP, ORDER);
    limit4.intoMemorySegment(MEMORY, limit + 4 * STEP, ORDER);
    limit5.intoMemorySegment(MEMORY, limit + 5 * STEP, ORDER);
    limit6.intoMemorySegment(MEMORY, limit + 6 * STEP, ORDER);
    limit7.intoMemorySegment(MEMORY, limit + 7 * STEP, ORDER);
  }

  /**
   * Moves those of some lanes that are set in another plane to the plane after theirs, and says
   * whether there are any.
   */
  static boolean moveOn(long base, int lanes, int where) {
    long planes = at(base, lanes);
    IntVector all = fromMemorySegment(INTS, MEMORY, planes, ORDER);
    IntVector moved = all.and(fromMemorySegment(INTS, MEMORY, at(base, where), ORDER));
    all.lanewise(XOR, moved).intoMemorySegment(MEMORY, planes, ORDER);
    moved.intoMemorySegment(MEMORY, planes + STEP, ORDER);
    return moved.compare(NE, 0).anyTrue();
  }

  static boolean isAnySet(long base, int plane) {
    return fromMemorySegment(INTS, MEMORY, at(base, plane), ORDER).compare(NE, 0).anyTrue();
  }

  static void copy(long base, int from, int to) {
    fromMemorySegment(INTS, MEMORY, at(base, from), ORDER)
        .intoMemorySegment(MEMORY, at(base, to), ORDER);
  }
}
