package org.evenmatch.faults;

/**
 * A fault as it happened.
 *
 * @param phase the phase that a job reported just before, or "idle"
 * @param landed whether its effect was seen: a process gone or stopped, packets dropped, and so on
 */
record Fault(String kind, String target, String phase, long start, long end, boolean landed) {
  boolean overlaps(long from, long to) {
    return start <= to && from <= end;
  }
}
