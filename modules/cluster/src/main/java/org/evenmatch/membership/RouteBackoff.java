package org.evenmatch.membership;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * When a node without an answer tries its next route. The first two changes come well before the
 * leader would take it for dead. Later ones come ever more slowly, since each gives up the calls
 * under way, and a slow leader would never get to answer them.
 */
final class RouteBackoff {
  static final Duration FIRST = Duration.ofMillis(1500);

  private static final int MOST_DOUBLINGS = 3;

  /** About so many nodes may try the leader itself at first, although their gateways answer. */
  private static final int SCOUTS = 50;

  private final RandomGenerator random;
  private int taken;
  private long takenAt;

  RouteBackoff(RandomGenerator random, long now) {
    this.random = random;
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

  /**
   * Whether the change that is due may lead to the direct route. While gateways answer, the leader
   * is probably slow, and all nodes calling it would depose it. But the gateways may be cut off
   * from it, so a few nodes try, and twice as many after each round of the gateways.
   */
  boolean mayGoDirect(boolean gatewayAnswers, int members) {
    int rounds = (taken - 1) / GatewaySelector.CHOICES;
    return (!gatewayAnswers && taken >= GatewaySelector.CHOICES)
        || random.nextDouble() * members < Math.scalb((double) SCOUTS, rounds);
  }
}
