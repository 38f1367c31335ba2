package org.evenmatch.execution.coordinator;

import java.util.List;

/**
 * Decides which unfinished runs may do how much. All may begin while the leader has memory for
 * them, so that a short one ends at once. Only the oldest few of each kind may go on once they turn
 * out long.
 *
 * @param unfinished their ids, oldest first. An id begins with its run's kind.
 */
record AdmissionControl(List<String> unfinished) {
  static final int LONG_RUNS = 8;
  private static final int BEGUN_RUNS = 64;

  boolean mayBegin(String id) {
    return ahead(id) < BEGUN_RUNS;
  }

  /** The oldest run of a kind waits for no memory, so that every run gets its turn. */
  boolean isFirst(String id) {
    return ahead(id) == 0;
  }

  boolean mayBeLong(String id) {
    return ahead(id) < LONG_RUNS;
  }

  /** What a run that must wait is waiting for. */
  String turn(String id) {
    return "its turn: %d others are running and it is number %d in line"
        .formatted(LONG_RUNS, ahead(id) - LONG_RUNS + 1);
  }

  private long ahead(String id) {
    String kind = id.substring(0, id.lastIndexOf('-') + 1);
    return unfinished.stream()
        .takeWhile(other -> !other.equals(id))
        .filter(other -> other.startsWith(kind))
        .count();
  }
}
