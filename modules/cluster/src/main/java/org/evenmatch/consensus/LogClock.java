package org.evenmatch.consensus;

import java.time.InstantSource;

/**
 * The time that leaders write into the log. It is the leader's own while no run is unfinished.
 * Otherwise it goes on from the last entry by elapsed time, so that neither a change of leader nor
 * a clock that is set changes a run's duration.
 */
final class LogClock {
  private final InstantSource wall;
  private boolean set;
  private long millis;
  private long setAt;

  LogClock(InstantSource wall) {
    this.wall = wall;
  }

  /** Milliseconds since 1970. */
  synchronized long now(boolean idle) {
    if (idle || !set) {
      set(wall.millis());
    }
    return running();
  }

  /** Follows an entry's time. An entry that is applied late does not set a running clock back. */
  synchronized void follow(long time, boolean idle) {
    if (idle || !set || time > running()) {
      set(time);
    }
  }

  private long running() {
    return millis + (System.nanoTime() - setAt) / 1_000_000;
  }

  private void set(long time) {
    set = true;
    millis = time;
    setAt = System.nanoTime();
  }
}
