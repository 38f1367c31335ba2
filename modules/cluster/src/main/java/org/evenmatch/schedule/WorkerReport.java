package org.evenmatch.schedule;

import java.util.List;
import java.util.Map;
import org.evenmatch.base.Packed;
import org.evenmatch.metadata.WorkerCounters;
import org.jspecify.annotations.Nullable;

/**
 * All that a worker holds, sent to the leader, who answers with {@link Assignments}. Both state the
 * whole truth, so either may be lost, doubled or late.
 *
 * @param sequence rises with every message of this {@code boot}
 * @param tallies by run id
 */
public record WorkerReport(
    String worker,
    String boot,
    long sequence,
    List<Report> attempts,
    Map<String, WorkerCounters> tallies)
    implements Packed {

  boolean holds(long attempt) {
    for (Report report : attempts) {
      if (report.attempt == attempt) {
        return true;
      }
    }
    return false;
  }

  /** How far an attempt has come. */
  public enum Step {
    WAITING,
    FETCHED,
    COMPUTING
  }

  /**
   * An attempt, with its outcome once it has ended.
   *
   * @param pulse changes while it gets further, also where it scores no pairs
   */
  public record Report(
      long attempt, TaskKey task, Step step, int pulse, @Nullable AttemptResult result) {}
}
