package org.evenmatch.api;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;

/**
 * Translates between the sequence of the data sets' changes and the positions that clients hold.
 *
 * <p>A position is the sequence plus a hash of the cluster's id, modulo 2^53, so that JavaScript
 * and jq hold it exactly. Another cluster's position thus reads as a random number. After a million
 * changes, the chance that this cluster's sequence ever had that number is one in nine billion.
 */
final class PositionCodec {
  private static final long MASK = (1L << 53) - 1;

  /** A recovery changes the id under a running node. */
  private final Supplier<String> cluster;

  private final LongPredicate had;

  /** Recent numbers that the sequence has had, each plus one. Many changes share a position. */
  private final AtomicLongArray known = new AtomicLongArray(256);

  /** The predicate tells whether the cluster's sequence ever had a number. */
  PositionCodec(Supplier<String> cluster, LongPredicate had) {
    this.cluster = cluster;
    this.had = had;
  }

  long of(long sequence) {
    known.set(slotOf(sequence), sequence + 1);
    return (sequence + offset()) & MASK;
  }

  /** The refusal of a foreign position holds no new one, so that no client goes on by itself. */
  long sequenceOf(long position) {
    long sequence = (position - offset()) & MASK;
    if (position > MASK || (known.get(slotOf(sequence)) != sequence + 1 && !had.test(sequence))) {
      throw new HttpFailure(
          421,
          Failure.notNow(
              ("this node belongs to cluster %s, which never gave out position %d; nothing was"
                      + " changed. If you mean this cluster, take a position from GET /v1/position")
                  .formatted(cluster.get(), position)));
    }
    known.set(slotOf(sequence), sequence + 1);
    return sequence;
  }

  private int slotOf(long sequence) {
    return Math.floorMod(sequence, known.length());
  }

  private long offset() {
    byte[] id = cluster.get().getBytes(StandardCharsets.UTF_8);
    return UUID.nameUUIDFromBytes(id).getLeastSignificantBits();
  }
}
