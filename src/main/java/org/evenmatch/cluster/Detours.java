package org.evenmatch.cluster;

import java.time.Duration;

/**
 * When a node without an answer tries its next route. The first two changes come well before the
 * leader would take it for dead. Later ones come ever more slowly, since each gives up the calls
 * under way, and a slow leader would never get to answer them.
 */
final class Detours {
  static final Duration FIRST = Duration.ofMillis(1500);

  private static final int MOST_DOUBLINGS = 3;

  private int taken;
  private long takenAt;

  Detours(long now) {
    takenAt = now;
  }

  /** Gives the present route its full time, as for a new leader. */
  void restart(long now) {
    taken = 0;
    takenAt = now;
  }

  /** Whether to change the route now. */
  boolean due(boolean stuck, long now) {
    taken = stuck ? taken : 0;
    if (!stuck || now - takenAt < FIRST.toNanos() << Math.min(taken / 2, MOST_DOUBLINGS)) {
      return false;
    }
    taken++;
    takenAt = now;
    return true;
  }
}
