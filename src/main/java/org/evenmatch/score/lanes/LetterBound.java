package org.evenmatch.score.lanes;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.SUADD;
import static jdk.incubator.vector.VectorOperators.SUSUB;
import static org.evenmatch.score.kernel.Texts.BUCKETS;
import static org.evenmatch.score.lanes.ByteLanes.BYTES;
import static org.evenmatch.score.lanes.Lanes.COUNT;
import static org.evenmatch.score.lanes.Lanes.WIDTH;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import org.evenmatch.score.kernel.Texts;

/**
 * Counts the code points of a text that a lane cannot supply, from counts in a few buckets. They
 * can neither match for Jaro nor survive an edit. One byte vector serves the whole group.
 */
final class LetterBound {
  /** For each bucket, the lanes' counts. Byte k of int j is lane j of vector k. */
  private final byte[] counts = new byte[BUCKETS * COUNT];

  private int failures;

  void load(int lane, Texts texts, int text) {
    int place = lane % WIDTH * 4 + lane / WIDTH;
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      counts[bucket * COUNT + place] = texts.buckets()[text * BUCKETS + bucket];
    }
  }

  /** Whether to try the bound. While it keeps failing to settle a group, it is tried less often. */
  boolean isPromising() {
    return ++failures < 8 || failures % 16 == 0;
  }

  /** Notes that the bound settled a group. */
  void succeeded() {
    failures = 0;
  }

  /** Writes {@code base + sign * lacking} for each lane. */
  void lacking(Texts texts, int text, int base, int sign, int[] out) {
    byte[] buckets = texts.buckets();
    ByteVector sum = ByteVector.zero(BYTES);
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      ByteVector supply = ByteVector.fromArray(BYTES, counts, bucket * COUNT);
      ByteVector demand = ByteVector.broadcast(BYTES, buckets[text * BUCKETS + bucket]);
      sum = sum.lanewise(SUADD, demand.lanewise(SUSUB, supply));
    }
    IntVector packed = sum.reinterpretAsInts();
    for (int k = 0; k < 4; k++) {
      packed.lanewise(LSHR, 8 * k).and(0xFF).mul(sign).add(base).intoArray(out, k * WIDTH);
    }
  }
}
