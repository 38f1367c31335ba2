package org.evenmatch.consensus;

import java.time.Duration;

/**
 * How long a voter waits for its leader's answer: twice as long as the slowest recent one took. A
 * new leader has most to do and starts with the longest wait, so elections cannot chase each other.
 */
final class LeaderTimeout {
  static final Duration SHORTEST = Duration.ofSeconds(2);

  private static final Duration LONGEST = RatisSettings.SHORTEST_ELECTION_TIMEOUT;

  /** The wait shrinks by a second in so many. */
  private static final int MEMORY = 15;

  private long forgottenAt;

  void restart(long now) {
    forgottenAt = now + MEMORY * LONGEST.toNanos();
  }

  void answered(Duration took, long now) {
    forgottenAt = now + Math.max(forgottenAt - now, MEMORY * 2 * took.toNanos());
  }

  Duration at(long now) {
    return Duration.ofNanos(
        Math.clamp((forgottenAt - now) / MEMORY, SHORTEST.toNanos(), LONGEST.toNanos()));
  }
}
