package org.evenmatch.membership;

import java.util.Collection;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one member is slow. It is if a reading has been many times that of most peers for
 * a while, so load on all of them makes nobody slow. Times are milliseconds.
 */
final class OutlierJudge {
  private static final int TIMES_SLOWER = 8;

  /** Long enough for the peers to have probed too, in case the cause is common. */
  private static final long DOUBT = 1900;

  /** It must be sound for so long. Each early relapse doubles that. */
  private static final long FIRST_PROBATION = 5000;

  private static final long LONGEST_PROBATION = 320_000;

  /** A relapse is early within so many probations. */
  private static final int MEMORY = 4;

  private static final int LEAST_PEERS = 2;

  private @Nullable Slowness verdict;
  private long doubtedSince = FailureDetector.NEVER;
  private long outlyingAt;
  private long probation = FIRST_PROBATION;
  private long clearedAt = -FailureDetector.NEVER;

  /** Starts from the last leader's verdict. */
  OutlierJudge(@Nullable Slowness inherited) {
    verdict = inherited;
  }

  @Nullable Slowness verdict() {
    return verdict;
  }

  /** Whether these readings call for a comparison. Most do not, and it takes a pass over all. */
  boolean doubts(Vitals.Readings own) {
    return Stream.of(Slowness.values()).anyMatch(sign -> high(sign, own));
  }

  /** Takes a member's readings, and the latest ones of its peers if it {@link #doubts} them. */
  void heard(Vitals.Readings own, Collection<Vitals.Readings> peers, long now) {
    Slowness found = null;
    for (Slowness sign : Slowness.values()) {
      if (found == null && high(sign, own) && outlies(sign, own, peers)) {
        found = sign;
      }
    }
    if (found == null) {
      doubtedSince = FailureDetector.NEVER;
      if (verdict != null && now - outlyingAt >= probation) {
        verdict = null;
        clearedAt = now;
      }
      return;
    }
    outlyingAt = now;
    doubtedSince = Math.min(doubtedSince, now);
    if (verdict == null && now - doubtedSince >= DOUBT) {
      boolean relapse = now - clearedAt < MEMORY * probation;
      probation = relapse ? Math.min(2 * probation, LONGEST_PROBATION) : FIRST_PROBATION;
      verdict = found;
    } else if (verdict != null && now - doubtedSince >= DOUBT && !high(verdict, own)) {
      verdict = found;
    }
  }

  /** A slow member has to get well below the marks that it passed. */
  private int strictness() {
    return verdict == null ? 1 : 2;
  }

  /** Below these times, moving work costs more than it gains. */
  private boolean high(Slowness sign, Vitals.Readings own) {
    return (long) reading(sign, own) * strictness() >= (sign == Slowness.READS ? 50 : 100);
  }

  private boolean outlies(Slowness sign, Vitals.Readings own, Collection<Vitals.Readings> peers) {
    long mark = (long) reading(sign, own) * strictness() / TIMES_SLOWER;
    long quicker = peers.stream().filter(peer -> reading(sign, peer) <= mark).count();
    return quicker >= LEAST_PEERS && 3 * quicker > 2L * peers.size();
  }

  private static int reading(Slowness sign, Vitals.Readings readings) {
    return switch (sign) {
      case ANSWERS -> readings.pause();
      case SYNCS -> readings.sync();
      case READS -> readings.read();
    };
  }
}
