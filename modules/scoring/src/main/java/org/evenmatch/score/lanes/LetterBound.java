package org.evenmatch.score.lanes;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.SUADD;
import static jdk.incubator.vector.VectorOperators.SUSUB;
import static org.evenmatch.score.lanes.Lanes.COUNT;
import static org.evenmatch.score.lanes.Lanes.WIDTH;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;
import org.evenmatch.score.kernel.Texts;

/**
 * Counts the code points of a text that a lane cannot supply, from counts in a few buckets. They
 * can neither match for Jaro nor survive an edit. One byte vector serves the whole group.
 */
final class LetterBound {
  private static final VectorSpecies<Byte> BYTES = Lanes.INTS.withLanes(byte.class);

  /** For each bucket, the lanes' counts. Byte k of int j is lane j of vector k. */
  private final byte[] counts = new byte[Texts.FINE_BUCKETS * COUNT];

  private int bucketCount;

  /** The counts of the texts that will be read. */
  private byte[] demands = new byte[0];

  private int failures;

  void load(Texts group, int first, int count, Texts texts) {
    boolean fine = group.fineBuckets().length > 0 && texts.fineBuckets().length > 0;
    byte[] supplies = fine ? group.fineBuckets() : group.buckets();
    demands = fine ? texts.fineBuckets() : texts.buckets();
    bucketCount = fine ? Texts.FINE_BUCKETS : Texts.BUCKETS;
    for (int lane = 0; lane < count; lane++) {
      int place = lane % WIDTH * 4 + lane / WIDTH;
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        counts[bucket * COUNT + place] = supplies[(first + lane) * bucketCount + bucket];
      }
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
  void lacking(int text, int base, int sign, int[] out) {
    ByteVector sum = ByteVector.zero(BYTES);
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      ByteVector supply = ByteVector.fromArray(BYTES, counts, bucket * COUNT);
      ByteVector demand = ByteVector.broadcast(BYTES, demands[text * bucketCount + bucket]);
      sum = sum.lanewise(SUADD, demand.lanewise(SUSUB, supply));
    }
    IntVector packed = sum.reinterpretAsInts();
    for (int k = 0; k < 4; k++) {
      packed.lanewise(LSHR, 8 * k).and(0xFF).mul(sign).add(base).intoArray(out, k * WIDTH);
    }
  }
}
