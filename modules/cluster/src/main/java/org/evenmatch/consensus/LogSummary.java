package org.evenmatch.consensus;

import java.util.Comparator;
import org.evenmatch.metadata.Ancestry;

/** How far a Raft log reaches, and who votes at its end. */
record LogSummary(LogName name, long term, long index, Voters voters, Health health) {
  enum Health {
    WHOLE,
    /** Its newest file ends in an unreadable entry, as after a loss of power during a write. */
    TORN,
    /** It has certainly lost entries, or has not received any yet. */
    DAMAGED
  }

  /** Raft's order, in which a later log holds every committed entry of an earlier one. */
  static final Comparator<LogSummary> PROGRESS =
      Comparator.comparingLong((LogSummary log) -> log.name().generation())
          .thenComparingLong(LogSummary::term)
          .thenComparingLong(LogSummary::index);

  static LogSummary unreadable(LogName name) {
    return new LogSummary(name, 0, -1, Voters.NONE, Health.DAMAGED);
  }

  Ancestry.Position end() {
    return new Ancestry.Position(name.generation(), index, term);
  }

  boolean readable() {
    return !voters.current().isEmpty();
  }
}
