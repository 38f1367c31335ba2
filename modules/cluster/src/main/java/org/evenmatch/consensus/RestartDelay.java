package org.evenmatch.consensus;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How long Raft's own election, or the missing voters, get before a safe restart. A restart undoes
 * all that slow machines have achieved, so the time doubles after a generation without a leader.
 */
final class RestartDelay {
  private static final Duration FOR_VOTERS = Duration.ofSeconds(4);
  private static final Duration FOR_ELECTION = Duration.ofSeconds(20);
  private static final int MOST_DOUBLINGS = 2;

  private final LongSupplier clock;
  private long since;
  private long generation;
  private boolean ranInVain;
  private int doublings;

  RestartDelay(LongSupplier clock) {
    this.clock = clock;
    since = clock.getAsLong();
  }

  /** The cluster has a leader, or this node no part in a restart. */
  void reset() {
    ranInVain = false;
    doublings = 0;
    restart();
  }

  /** Begins the present wait anew. */
  void restart() {
    since = clock.getAsLong();
  }

  /** Each generation gets its own wait, whichever node has started it. */
  boolean isOver(RecoveryQuorum quorum) {
    if (quorum.best().name().generation() != generation) {
      generation = quorum.best().name().generation();
      doublings = Math.min(MOST_DOUBLINGS, doublings + (ranInVain ? 1 : 0));
      ranInVain = false;
      restart();
    }
    ranInVain |= quorum.canElect() || quorum.starting();
    return clock.getAsLong() - since >= first(quorum).toNanos() << doublings;
  }

  private static Duration first(RecoveryQuorum quorum) {
    if (quorum.canElect()) {
      return FOR_ELECTION;
    }
    return quorum.allAnswered() && !quorum.starting() ? Duration.ZERO : FOR_VOTERS;
  }
}
