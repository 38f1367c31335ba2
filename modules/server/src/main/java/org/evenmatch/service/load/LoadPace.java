package org.evenmatch.service.load;

import java.time.Duration;
import org.evenmatch.consensus.StateLimit;
import org.evenmatch.metadata.ClusterState;

/**
 * Holds small loads to an ordinary day's rate while batches crowd the leader's heap. It never stops
 * them, as only later publications let the batches of earlier ones go. See
 * journal/pace-of-small-loads.md.
 */
final class LoadPace {
  static final int LOADS_PER_SECOND = 64;

  /** So many more may come at once, unless they have lately. */
  static final int BURST = 4096;

  private static final long NANOS_APART = Duration.ofSeconds(1).toNanos() / LOADS_PER_SECOND;

  /** The share of the most batches from which a leader has little room left for its work. */
  private static final int CROWDED_SHARE = 4;

  private volatile boolean crowded;

  /** The time up to which loads have used the rate. */
  private long usedUntil;

  LoadPace(long nanoTime) {
    usedUntil = nanoTime - BURST * NANOS_APART;
  }

  static boolean isCrowded(ClusterState state) {
    return state.datasets().keptBatches() > StateLimit.mostBatches(state) / CROWDED_SHARE;
  }

  void setCrowded(boolean now) {
    crowded = now;
  }

  /** Counts a load, and tells whether it may pass. */
  synchronized boolean admits(long nanoTime) {
    long unused = Math.min(nanoTime - usedUntil, BURST * NANOS_APART);
    if (unused < NANOS_APART) {
      return !crowded;
    }
    usedUntil = nanoTime - unused + NANOS_APART;
    return true;
  }
}
