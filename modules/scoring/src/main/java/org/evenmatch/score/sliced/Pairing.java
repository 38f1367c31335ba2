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

/**
 * Kernels that pair the k-th matched column with the k-th matched row, in the lanes that are alive.
 * A paired row is marked as unmatched, so the work stays in a band along the diagonal.
 */
final class Pairing {
  private Pairing() {}

  /** The first row from {@code from} on that some lane has yet to pair, or {@code rows}. */
  static int firstOpenRow(long base, int from, int rows) {
    IntVector alive = fromMemorySegment(INTS, MEMORY, at(base, Workspace.ALIVE), ORDER);
    int row = from;
    while (row < rows
        && !fromMemorySegment(INTS, MEMORY, at(base, Workspace.UNMATCHED + row * BYTES), ORDER)
            .not()
            .and(alive)
            .compare(NE, 0)
            .anyTrue()) {
      row++;
    }
    return row;
  }

  /**
   * Pairs a strip's taken columns, and leaves in their place those whose letters differ from their
   * rows'. An open column is compared with each row, and the last comparison stays.
   */
  static void pair(long base, char[] letters, int text, int from, int others, int taken) {
    long columns = at(base, taken);
    IntVector alive = fromMemorySegment(INTS, MEMORY, at(base, Workspace.ALIVE), ORDER);
    IntVector open0 = fromMemorySegment(INTS, MEMORY, columns, ORDER).and(alive);
    IntVector open1 = fromMemorySegment(INTS, MEMORY, columns + STEP, ORDER).and(alive);
    IntVector open2 = fromMemorySegment(INTS, MEMORY, columns + 2 * STEP, ORDER).and(alive);
    IntVector open3 = fromMemorySegment(INTS, MEMORY, columns + 3 * STEP, ORDER).and(alive);
    IntVector open4 = fromMemorySegment(INTS, MEMORY, columns + 4 * STEP, ORDER).and(alive);
    IntVector open5 = fromMemorySegment(INTS, MEMORY, columns + 5 * STEP, ORDER).and(alive);
    IntVector open6 = fromMemorySegment(INTS, MEMORY, columns + 6 * STEP, ORDER).and(alive);
    IntVector open7 = fromMemorySegment(INTS, MEMORY, columns + 7 * STEP, ORDER).and(alive);
    IntVector differs0 = broadcast(INTS, 0);
    IntVector differs1 = broadcast(INTS, 0);
    IntVector differs2 = broadcast(INTS, 0);
    IntVector differs3 = broadcast(INTS, 0);
    IntVector differs4 = broadcast(INTS, 0);
    IntVector differs5 = broadcast(INTS, 0);
    IntVector differs6 = broadcast(INTS, 0);
    IntVector differs7 = broadcast(INTS, 0);
    int i = from;
    do {
      long other = at(base, others + letters[text + i] * STRIP);
      long row = at(base, Workspace.UNMATCHED + i++ * BYTES);
      IntVector done0 = fromMemorySegment(INTS, MEMORY, row, ORDER);
      differs0 =
          differs0.lanewise(
              XOR,
              differs0.lanewise(XOR, fromMemorySegment(INTS, MEMORY, other, ORDER)).and(open0));
      IntVector done1 = done0.or(open0);
      open0 = open0.and(done0);
      differs1 =
          differs1.lanewise(
              XOR,
              differs1
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, other + STEP, ORDER))
                  .and(open1));
      IntVector done2 = done1.or(open1);
      open1 = open1.and(done1);
      differs2 =
          differs2.lanewise(
              XOR,
              differs2
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, other + 2 * STEP, ORDER))
                  .and(open2));
      IntVector done3 = done2.or(open2);
      open2 = open2.and(done2);
      differs3 =
          differs3.lanewise(
              XOR,
              differs3
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, other + 3 * STEP, ORDER))
                  .and(open3));
      IntVector done4 = done3.or(open3);
      open3 = open3.and(done3);
      differs4 =
          differs4.lanewise(
              XOR,
              differs4
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, other + 4 * STEP, ORDER))
                  .and(open4));
      IntVector done5 = done4.or(open4);
      open4 = open4.and(done4);
      differs5 =
          differs5.lanewise(
              XOR,
              differs5
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, other + 5 * STEP, ORDER))
                  .and(open5));
      IntVector done6 = done5.or(open5);
      open5 = open5.and(done5);
      differs6 =
          differs6.lanewise(
              XOR,
              differs6
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, other + 6 * STEP, ORDER))
                  .and(open6));
      IntVector done7 = done6.or(open6);
      open6 = open6.and(done6);
      differs7 =
          differs7.lanewise(
              XOR,
              differs7
                  .lanewise(XOR, fromMemorySegment(INTS, MEMORY, other + 7 * STEP, ORDER))
                  .and(open7));
      IntVector done8 = done7.or(open7);
      open7 = open7.and(done7);
      done8.intoMemorySegment(MEMORY, row, ORDER);
    } while (open7.or(open6).or(open5).compare(NE, 0).anyTrue()
        || open4.or(open3).or(open2).or(open1).or(open0).compare(NE, 0).anyTrue());
    differs0.intoMemorySegment(MEMORY, columns, ORDER);
    differs1.intoMemorySegment(MEMORY, columns + STEP, ORDER);
    differs2.intoMemorySegment(MEMORY, columns + 2 * STEP, ORDER);
    differs3.intoMemorySegment(MEMORY, columns + 3 * STEP, ORDER);
    differs4.intoMemorySegment(MEMORY, columns + 4 * STEP, ORDER);
    differs5.intoMemorySegment(MEMORY, columns + 5 * STEP, ORDER);
    differs6.intoMemorySegment(MEMORY, columns + 6 * STEP, ORDER);
    differs7.intoMemorySegment(MEMORY, columns + 7 * STEP, ORDER);
  }
}
