package org.evenmatch.schedule;

/** Planned cost done per nanosecond, weighted towards the last few seconds. */
final class ThroughputEstimator {
  private static final double MEMORY_NANOS = 5e9;

  /** How much measured time outweighs the guess. */
  private static final double GUESS_NANOS = 2e8;

  private double cost;
  private double nanos;

  /** Adds a finished task. {@code sharers} is the number of workers that add to this estimate. */
  void add(double taskCost, double taskNanos, int sharers) {
    double kept = Math.exp(-taskNanos / (MEMORY_NANOS * sharers));
    cost = cost * kept + taskCost;
    nanos = nanos * kept + taskNanos;
  }

  double rate(double guess) {
    return (cost + guess * GUESS_NANOS) / (nanos + GUESS_NANOS);
  }
}
