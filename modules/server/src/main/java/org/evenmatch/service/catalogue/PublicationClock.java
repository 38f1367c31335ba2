package org.evenmatch.service.catalogue;

/**
 * Gives the times for one publication's attempts. The log refuses a time in a second that a
 * harvester has been told is over. If that happens again and again, the log is slow, so each
 * attempt then aims further ahead.
 */
final class PublicationClock {
  private long last = Long.MAX_VALUE;
  private int misses;

  /** The time for the next attempt, by this node's clock and the log's sealed second. */
  long next(long now, long sealed) {
    misses += last < sealed ? 1 : 0;
    last = Math.max(now, sealed) + (misses < 2 ? 0 : 1000L << Math.min(6, misses - 2));
    return last;
  }
}
