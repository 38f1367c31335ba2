package org.evenmatch.metadata;

/** An entry of a run's timeline, at {@code time} milliseconds since 1970. */
public record RunEvent(long time, Type type, String text) {
  /** The text of the first three is the name of the phase or stage. */
  public enum Type {
    PHASE,
    STAGE_STARTED,
    STAGE_ENDED,
    RETRY
  }
}
