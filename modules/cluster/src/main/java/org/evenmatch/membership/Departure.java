package org.evenmatch.membership;

/**
 * How far a member is with a stop that it was asked for.
 *
 * @param leaving whether it still runs, but is handing over its work
 * @param restsUntil after a clean stop, until when its copies count, by the log's clock; or else 0
 */
public record Departure(boolean leaving, long restsUntil) {
  public static final Departure NONE = new Departure(false, 0);
}
