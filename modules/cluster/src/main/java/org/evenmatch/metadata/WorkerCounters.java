package org.evenmatch.metadata;

import org.jspecify.annotations.Nullable;

/**
 * What one process of a worker has done for a run so far, repeated work included.
 *
 * @param boot tells the worker's processes apart, since each counts from zero
 * @param peers null in the figures of formats 1 to 3
 */
public record WorkerCounters(
    String name,
    String boot,
    long comparisons,
    long busyNanos,
    long bytesSent,
    @Nullable Integer peers) {
  public String key() {
    return name + "/" + boot;
  }

  /** Merges two readings of the same counters, whichever came first. */
  public WorkerCounters max(WorkerCounters other) {
    return new WorkerCounters(
        name,
        boot,
        Math.max(comparisons, other.comparisons),
        Math.max(busyNanos, other.busyNanos),
        Math.max(bytesSent, other.bytesSent),
        most(peers, other.peers));
  }

  /** The greater of two counts of peers, if either is known. */
  public static @Nullable Integer most(@Nullable Integer a, @Nullable Integer b) {
    return a == null || (b != null && b > a) ? b : a;
  }
}
