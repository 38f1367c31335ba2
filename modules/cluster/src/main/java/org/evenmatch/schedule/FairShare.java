package org.evenmatch.schedule;

/** A run's claim on the workers. Short runs go first, and among equals the least served. */
final class FairShare {
  /** A run is short while its planned cost is under this for each worker, or the least in all. */
  private static final double SHORT_NANOS_PER_WORKER = 5e8;

  private static final double LEAST_SHORT_NANOS = 5e9;

  double expectedCost;

  /** See {@link RunSchedule#giveWay}. */
  boolean givesWay;

  private final Scheduler scheduler;

  /** The planned cost handed out so far, on top of what other runs had got when it joined them. */
  private double service;

  /** The same, without the others'. */
  private double served;

  private double plannedCost;
  private boolean waitsForTurn;

  FairShare(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.service = leastOfOthers();
  }

  /** Whether a stage of this cost may be submitted. If not, the run waits and must ask again. */
  boolean reserve(double cost, boolean mayBeLong) {
    if (waitsForTurn) {
      // Waiting earns no right to hold up the others afterwards.
      service = Math.max(service, leastOfOthers());
    }
    waitsForTurn = !mayBeLong && !isShort(plannedCost + cost);
    return !waitsForTurn;
  }

  void planned(double cost) {
    plannedCost += cost;
  }

  void handedOut(double cost) {
    service += cost;
    served += cost;
  }

  /** Whether its tasks go ahead of those of long runs. A run that is alone has none to overtake. */
  boolean urgent() {
    return scheduler.runs().size() > 1 && !givesWay && !waitsForTurn && isShort(plannedCost);
  }

  /** That of its next attempt. */
  Priority priority() {
    return urgent() ? new Priority(true, served) : new Priority(false, service);
  }

  private boolean isShort(double cost) {
    return Math.max(cost, expectedCost)
        <= Math.max(LEAST_SHORT_NANOS, scheduler.workers.usable() * SHORT_NANOS_PER_WORKER);
  }

  private double leastOfOthers() {
    return scheduler.runs().stream()
        .map(run -> run.share)
        .filter(other -> !other.equals(this) && !other.waitsForTurn)
        .mapToDouble(other -> other.service)
        .min()
        .orElse(0);
  }
}
