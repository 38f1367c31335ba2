package org.evenmatch.store;

import java.time.Duration;

/**
 * How long a transfer may take before it is also tried on another node: a few usual times, as TCP
 * estimates them. Early hedges are rationed, since under load they would only add to it.
 */
final class HedgeDelay {
  /** The delay while too little is known, and when the ration is used up. */
  static final Duration LONGEST = Duration.ofSeconds(2);

  private static final long NANOS_PER_BYTE = 100;

  /** A transfer of this size counts as twice as long as an empty one. */
  private static final double DOUBLING_BYTES = 256 << 10;

  private static final int LEAST_SAMPLES = 16;
  private static final int TRANSFERS_PER_HEDGE = 10;

  /** Enough for all the transfers that a node has under way when a peer stalls. */
  static final int MOST_HEDGES_AT_ONCE = 64;

  private final long shortest;
  private double mean;
  private double deviation;
  private int samples;
  private int credit = MOST_HEDGES_AT_ONCE * TRANSFERS_PER_HEDGE;

  HedgeDelay(Duration shortest) {
    this.shortest = shortest.toNanos();
  }

  /** Notes a transfer that has succeeded. */
  synchronized void took(long nanos, int bytes) {
    double sample = nanos / scale(bytes);
    double weight = 1.0 / Math.min(++samples, LEAST_SAMPLES);
    samples = Math.min(samples, LEAST_SAMPLES);
    deviation += weight * (Math.abs(sample - mean) - deviation);
    mean += weight * (sample - mean);
    credit = Math.min(credit + 1, MOST_HEDGES_AT_ONCE * TRANSFERS_PER_HEDGE);
  }

  /** The nanoseconds after which to ask for an early hedge. */
  synchronized long early(int bytes) {
    long usual = (long) ((2 * mean + 4 * deviation) * scale(bytes));
    return samples < LEAST_SAMPLES
        ? late(bytes)
        : Math.clamp(usual, shortest + NANOS_PER_BYTE * bytes, late(bytes));
  }

  /** The nanoseconds after which a hedge needs no ration. */
  static long late(int bytes) {
    return LONGEST.toNanos() + NANOS_PER_BYTE * bytes;
  }

  /** Takes an early hedge from the ration, if it has one. */
  synchronized boolean allowsEarly() {
    boolean allowed = credit >= TRANSFERS_PER_HEDGE;
    credit -= allowed ? TRANSFERS_PER_HEDGE : 0;
    return allowed;
  }

  private static double scale(int bytes) {
    return 1 + bytes / DOUBLING_BYTES;
  }
}
