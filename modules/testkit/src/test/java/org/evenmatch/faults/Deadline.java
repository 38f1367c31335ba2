package org.evenmatch.faults;

import java.io.IOException;
import java.time.Duration;
import org.evenmatch.faults.Violation.Rule;

/** The time that the cluster has to cope with a fault that has just begun. */
final class Deadline {
  interface Goal {
    boolean reached() throws IOException, InterruptedException;
  }

  final long start = History.now();
  private final History history;
  private final Duration limit;
  private final String fault;

  Deadline(History history, Duration limit, String fault) {
    this.history = history;
    this.limit = limit;
    this.fault = fault;
  }

  /** Returns false after recording that the time ran out. */
  boolean await(String what, Goal goal) throws IOException, InterruptedException {
    while (!goal.reached()) {
      if (History.now() > start + limit.toMillis()) {
        history.add(
            new Violation(
                Rule.STUCK, "not in %d s: %s under %s".formatted(limit.toSeconds(), what, fault)));
        return false;
      }
      Thread.sleep(100);
    }
    History.say("after %.1f s, %s".formatted((History.now() - start) / 1000.0, what));
    return true;
  }
}
