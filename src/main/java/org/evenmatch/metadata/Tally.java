package org.evenmatch.metadata;

/**
 * What one process of a worker has done for a run so far, repeated work included.
 *
 * @param boot tells the worker's processes apart, since each counts from zero
 */
public record Tally(String name, String boot, long comparisons, long busyNanos, long bytesSent) {
  public String key() {
    return name + "/" + boot;
  }

  /** Merges two readings of the same counters, whichever came first. */
  public Tally max(Tally other) {
    return new Tally(
        name,
        boot,
        Math.max(comparisons, other.comparisons),
        Math.max(busyNanos, other.busyNanos),
        Math.max(bytesSent, other.bytesSent));
  }
}
