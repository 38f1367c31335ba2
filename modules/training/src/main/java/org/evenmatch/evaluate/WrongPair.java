package org.evenmatch.evaluate;

import org.jspecify.annotations.Nullable;

/**
 * A pair on which the job and the labels disagree.
 *
 * @param score null if the pair was not among those that were read
 */
public record WrongPair(String left, String right, Cause cause, @Nullable Double score) {
  /** What went wrong. */
  public enum Cause {
    FALSE_MATCH,
    LOST_IN_BLOCKING,
    LOST_IN_SCORING,
    /** Lost in either, where only the matches were read. */
    MISSED,
    /** The job lacks one of the records, so the pair counts in no figure. */
    ABSENT_RECORD
  }
}
