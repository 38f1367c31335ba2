package org.evenmatch.simulation;

import java.util.List;

/** Which faults a seed brings. They stop after {@link World#STORM_NANOS}, or later in a fleet. */
enum FaultProfile {
  /** No faults, but machines that differ up to fourfold. */
  CALM,
  /** As calm, but in a larger cluster, and one worker stalls or is taken for dead. */
  STALL,
  /** Nodes restart, and one task's output differs from attempt to attempt. */
  IMPURE,
  /** Every fault. */
  STORM,
  /** Every fault in three zones, which fail too. Members expire, and files move to even out. */
  FLEET;

  /** The weathers in which a seed is played. */
  static List<FaultProfile> of(long seed) {
    if (seed % 5 == 3) {
      return List.of(STORM, FLEET);
    }
    return seed % 50 == 2
        ? List.of(STORM, STALL)
        : List.of(seed % 10 == 0 ? CALM : seed % 10 == 1 ? IMPURE : STORM);
  }

  boolean hasEveryFault() {
    return this == STORM || this == FLEET;
  }

  /** Whether the promise of even comparisons holds. */
  boolean fair() {
    return this == CALM || this == STALL;
  }
}
