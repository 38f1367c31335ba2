package org.evenmatch.score.sliced;

import static jdk.incubator.vector.IntVector.broadcast;
import static jdk.incubator.vector.IntVector.fromMemorySegment;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.evenmatch.score.sliced.Plane.BYTES;
import static org.evenmatch.score.sliced.Plane.INTS;
import static org.evenmatch.score.sliced.Plane.MEMORY;
import static org.evenmatch.score.sliced.Plane.ORDER;
import static org.evenmatch.score.sliced.Plane.STEP;
import static org.evenmatch.score.sliced.Plane.STRIP;
import static org.evenmatch.score.sliced.Plane.at;

import jdk.incubator.vector.IntVector;

/**
 * Kernels that match a text's rows with one strip of columns. Each row takes the first free column
 * in its window that has its letter.
 */
final class Matching {
  private Matching() {}

  /** Begins each row of the square with the lanes that lack its slot there. */
  static void beginRows(long base, int lacks, char[] slots, int text, int rows) {
    for (int i = 0; i < rows; i += 4) {
      long row = at(base, Workspace.UNMATCHED + i * BYTES);
      long slot0 = at(base, lacks + slots[text + i] * BYTES);
      long slot1 = at(base, lacks + slots[text + i + 1] * BYTES);
      long slot2 = at(base, lacks + slots[text + i + 2] * BYTES);
      long slot3 = at(base, lacks + slots[text + i + 3] * BYTES);
      fromMemorySegment(INTS, MEMORY, slot0, ORDER).intoMemorySegment(MEMORY, row, ORDER);
      fromMemorySegment(INTS, MEMORY, slot1, ORDER).intoMemorySegment(MEMORY, row + STEP, ORDER);
      fromMemorySegment(INTS, MEMORY, slot2, ORDER)
          .intoMemorySegment(MEMORY, row + 2 * STEP, ORDER);
      fromMemorySegment(INTS, MEMORY, slot3, ORDER)
          .intoMemorySegment(MEMORY, row + 3 * STEP, ORDER);
    }
  }

  /** Begins a strip with the union of some strips of a table. */
  static void beginColumns(long base, int table, int[] offsets, int count, int taken) {
    long columns = at(base, taken);
    IntVector taken0 = broadcast(INTS, 0);
    IntVector taken1 = broadcast(INTS, 0);
    IntVector taken2 = broadcast(INTS, 0);
    IntVector taken3 = broadcast(INTS, 0);
    IntVector taken4 = broadcast(INTS, 0);
    IntVector taken5 = broadcast(INTS, 0);
    IntVector taken6 = broadcast(INTS, 0);
    IntVector taken7 = broadcast(INTS, 0);
    for (int i = 0; i < count; i++) {
      long strip = at(base, table + offsets[i]);
      taken0 = taken0.or(fromMemorySegment(INTS, MEMORY, strip, ORDER));
      taken1 = taken1.or(fromMemorySegment(INTS, MEMORY, strip + STEP, ORDER));
      taken2 = taken2.or(fromMemorySegment(INTS, MEMORY, strip + 2 * STEP, ORDER));
      taken3 = taken3.or(fromMemorySegment(INTS, MEMORY, strip + 3 * STEP, ORDER));
      taken4 = taken4.or(fromMemorySegment(INTS, MEMORY, strip + 4 * STEP, ORDER));
      taken5 = taken5.or(fromMemorySegment(INTS, MEMORY, strip + 5 * STEP, ORDER));
      taken6 = taken6.or(fromMemorySegment(INTS, MEMORY, strip + 6 * STEP, ORDER));
      taken7 = taken7.or(fromMemorySegment(INTS, MEMORY, strip + 7 * STEP, ORDER));
    }
    taken0.intoMemorySegment(MEMORY, columns, ORDER);
    taken1.intoMemorySegment(MEMORY, columns + STEP, ORDER);
    taken2.intoMemorySegment(MEMORY, columns + 2 * STEP, ORDER);
    taken3.intoMemorySegment(MEMORY, columns + 3 * STEP, ORDER);
    taken4.intoMemorySegment(MEMORY, columns + 4 * STEP, ORDER);
    taken5.intoMemorySegment(MEMORY, columns + 5 * STEP, ORDER);
    taken6.intoMemorySegment(MEMORY, columns + 6 * STEP, ORDER);
    taken7.intoMemorySegment(MEMORY, columns + 7 * STEP, ORDER);
  }

  /**
   * For rows whose window holds the whole strip. A row goes on seeking past each column that has
   * another letter or is taken. Finding those columns first spares the JIT copies of registers.
   */
  static void match(long base, char[] letters, int text, int from, int to, int others, int taken) {
    long columns = at(base, taken);
    IntVector taken0 = fromMemorySegment(INTS, MEMORY, columns, ORDER);
    IntVector taken1 = fromMemorySegment(INTS, MEMORY, columns + STEP, ORDER);
    IntVector taken2 = fromMemorySegment(INTS, MEMORY, columns + 2 * STEP, ORDER);
    IntVector taken3 = fromMemorySegment(INTS, MEMORY, columns + 3 * STEP, ORDER);
    IntVector taken4 = fromMemorySegment(INTS, MEMORY, columns + 4 * STEP, ORDER);
    IntVector taken5 = fromMemorySegment(INTS, MEMORY, columns + 5 * STEP, ORDER);
    IntVector taken6 = fromMemorySegment(INTS, MEMORY, columns + 6 * STEP, ORDER);
    IntVector taken7 = fromMemorySegment(INTS, MEMORY, columns + 7 * STEP, ORDER);
    for (int i = from; i < to; i++) {
      long other = at(base, others + letters[text + i] * STRIP);
      long row = at(base, Workspace.UNMATCHED + i * BYTES);
      IntVector closed0 = fromMemorySegment(INTS, MEMORY, other, ORDER).or(taken0);
      IntVector closed1 = fromMemorySegment(INTS, MEMORY, other + STEP, ORDER).or(taken1);
      IntVector closed2 = fromMemorySegment(INTS, MEMORY, other + 2 * STEP, ORDER).or(taken2);
      IntVector closed3 = fromMemorySegment(INTS, MEMORY, other + 3 * STEP, ORDER).or(taken3);
      IntVector closed4 = fromMemorySegment(INTS, MEMORY, other + 4 * STEP, ORDER).or(taken4);
      IntVector closed5 = fromMemorySegment(INTS, MEMORY, other + 5 * STEP, ORDER).or(taken5);
      IntVector closed6 = fromMemorySegment(INTS, MEMORY, other + 6 * STEP, ORDER).or(taken6);
      IntVector closed7 = fromMemorySegment(INTS, MEMORY, other + 7 * STEP, ORDER).or(taken7);
      IntVector seeking0 = fromMemorySegment(INTS, MEMORY, row, ORDER);
      IntVector seeking1 = closed0.and(seeking0);
      taken0 = taken0.or(seeking0.lanewise(XOR, seeking1));
      IntVector seeking2 = closed1.and(seeking1);
      taken1 = taken1.or(seeking1.lanewise(XOR, seeking2));
      IntVector seeking3 = closed2.and(seeking2);
      taken2 = taken2.or(seeking2.lanewise(XOR, seeking3));
      IntVector seeking4 = closed3.and(seeking3);
      taken3 = taken3.or(seeking3.lanewise(XOR, seeking4));
      IntVector seeking5 = closed4.and(seeking4);
      taken4 = taken4.or(seeking4.lanewise(XOR, seeking5));
      IntVector seeking6 = closed5.and(seeking5);
      taken5 = taken5.or(seeking5.lanewise(XOR, seeking6));
      IntVector seeking7 = closed6.and(seeking6);
      taken6 = taken6.or(seeking6.lanewise(XOR, seeking7));
      IntVector seeking8 = closed7.and(seeking7);
      taken7 = taken7.or(seeking7.lanewise(XOR, seeking8));
      seeking8.intoMemorySegment(MEMORY, row, ORDER);
    }
    taken0.intoMemorySegment(MEMORY, columns, ORDER);
    taken1.intoMemorySegment(MEMORY, columns + STEP, ORDER);
    taken2.intoMemorySegment(MEMORY, columns + 2 * STEP, ORDER);
    taken3.intoMemorySegment(MEMORY, columns + 3 * STEP, ORDER);
    taken4.intoMemorySegment(MEMORY, columns + 4 * STEP, ORDER);
    taken5.intoMemorySegment(MEMORY, columns + 5 * STEP, ORDER);
    taken6.intoMemorySegment(MEMORY, columns + 6 * STEP, ORDER);
    taken7.intoMemorySegment(MEMORY, columns + 7 * STEP, ORDER);
  }

  /**
   * The same for rows whose window begins or ends in the strip.
   *
   * @param outsides the strip of {@link Workspace#OUTSIDE} that row 0 would have
   */
  static void matchEdge(
      long base, char[] letters, int text, int from, int to, int others, int taken, int outsides) {
    long columns = at(base, taken);
    IntVector taken0 = fromMemorySegment(INTS, MEMORY, columns, ORDER);
    IntVector taken1 = fromMemorySegment(INTS, MEMORY, columns + STEP, ORDER);
    IntVector taken2 = fromMemorySegment(INTS, MEMORY, columns + 2 * STEP, ORDER);
    IntVector taken3 = fromMemorySegment(INTS, MEMORY, columns + 3 * STEP, ORDER);
    IntVector taken4 = fromMemorySegment(INTS, MEMORY, columns + 4 * STEP, ORDER);
    IntVector taken5 = fromMemorySegment(INTS, MEMORY, columns + 5 * STEP, ORDER);
    IntVector taken6 = fromMemorySegment(INTS, MEMORY, columns + 6 * STEP, ORDER);
    IntVector taken7 = fromMemorySegment(INTS, MEMORY, columns + 7 * STEP, ORDER);
    for (int i = from; i < to; i++) {
      long other = at(base, others + letters[text + i] * STRIP);
      long outside = at(base, outsides - i * BYTES);
      long row = at(base, Workspace.UNMATCHED + i * BYTES);
      IntVector closed0 =
          fromMemorySegment(INTS, MEMORY, other, ORDER)
              .or(fromMemorySegment(INTS, MEMORY, outside, ORDER))
              .or(taken0);
      IntVector closed1 =
          fromMemorySegment(INTS, MEMORY, other + STEP, ORDER)
              .or(fromMemorySegment(INTS, MEMORY, outside + STEP, ORDER))
              .or(taken1);
      IntVector closed2 =
          fromMemorySegment(INTS, MEMORY, other + 2 * STEP, ORDER)
              .or(fromMemorySegment(INTS, MEMORY, outside + 2 * STEP, ORDER))
              .or(taken2);
      IntVector closed3 =
          fromMemorySegment(INTS, MEMORY, other + 3 * STEP, ORDER)
              .or(fromMemorySegment(INTS, MEMORY, outside + 3 * STEP, ORDER))
              .or(taken3);
      IntVector closed4 =
          fromMemorySegment(INTS, MEMORY, other + 4 * STEP, ORDER)
              .or(fromMemorySegment(INTS, MEMORY, outside + 4 * STEP, ORDER))
              .or(taken4);
      IntVector closed5 =
          fromMemorySegment(INTS, MEMORY, other + 5 * STEP, ORDER)
              .or(fromMemorySegment(INTS, MEMORY, outside + 5 * STEP, ORDER))
              .or(taken5);
      IntVector closed6 =
          fromMemorySegment(INTS, MEMORY, other + 6 * STEP, ORDER)
              .or(fromMemorySegment(INTS, MEMORY, outside + 6 * STEP, ORDER))
              .or(taken6);
      IntVector closed7 =
          fromMemorySegment(INTS, MEMORY, other + 7 * STEP, ORDER)
              .or(fromMemorySegment(INTS, MEMORY, outside + 7 * STEP, ORDER))
              .or(taken7);
      IntVector seeking0 = fromMemorySegment(INTS, MEMORY, row, ORDER);
      IntVector seeking1 = closed0.and(seeking0);
      taken0 = taken0.or(seeking0.lanewise(XOR, seeking1));
      IntVector seeking2 = closed1.and(seeking1);
      taken1 = taken1.or(seeking1.lanewise(XOR, seeking2));
      IntVector seeking3 = closed2.and(seeking2);
      taken2 = taken2.or(seeking2.lanewise(XOR, seeking3));
      IntVector seeking4 = closed3.and(seeking3);
      taken3 = taken3.or(seeking3.lanewise(XOR, seeking4));
      IntVector seeking5 = closed4.and(seeking4);
      taken4 = taken4.or(seeking4.lanewise(XOR, seeking5));
      IntVector seeking6 = closed5.and(seeking5);
      taken5 = taken5.or(seeking5.lanewise(XOR, seeking6));
      IntVector seeking7 = closed6.and(seeking6);
      taken6 = taken6.or(seeking6.lanewise(XOR, seeking7));
      IntVector seeking8 = closed7.and(seeking7);
      taken7 = taken7.or(seeking7.lanewise(XOR, seeking8));
      seeking8.intoMemorySegment(MEMORY, row, ORDER);
    }
    taken0.intoMemorySegment(MEMORY, columns, ORDER);
    taken1.intoMemorySegment(MEMORY, columns + STEP, ORDER);
    taken2.intoMemorySegment(MEMORY, columns + 2 * STEP, ORDER);
    taken3.intoMemorySegment(MEMORY, columns + 3 * STEP, ORDER);
    taken4.intoMemorySegment(MEMORY, columns + 4 * STEP, ORDER);
    taken5.intoMemorySegment(MEMORY, columns + 5 * STEP, ORDER);
    taken6.intoMemorySegment(MEMORY, columns + 6 * STEP, ORDER);
    taken7.intoMemorySegment(MEMORY, columns + 7 * STEP, ORDER);
  }

  /**
   * Adds a column to the square, for one letter's slots.
   *
   * @param other the lanes that have another letter there
   * @param lacks for the k-th slot, the lanes with fewer than k of the letter so far
   * @param firsts gets, in the k-th strip, the lanes in which this is one of the first k
   */
  static void widenSquare(long base, int other, int lacks, int firsts, int slots) {
    IntVector same = fromMemorySegment(INTS, MEMORY, at(base, other), ORDER).not();
    IntVector arrived = same;
    for (int k = 0; k < slots; k++) {
      long slot = at(base, lacks + k * BYTES);
      IntVector lacking = fromMemorySegment(INTS, MEMORY, slot, ORDER);
      same.and(lacking).intoMemorySegment(MEMORY, at(base, firsts + k * STRIP), ORDER);
      lacking.and(arrived.not()).intoMemorySegment(MEMORY, slot, ORDER);
      arrived = same.and(lacking.not());
    }
  }
}
