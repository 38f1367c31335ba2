package org.evenmatch.schedule;

import java.util.List;
import org.evenmatch.base.Packed;
import org.evenmatch.exchange.PartitionLocations;
import org.evenmatch.task.Input;
import org.jspecify.annotations.Nullable;

/**
 * All that a worker should hold.
 *
 * @param sequence that of the {@link WorkerReport} that this answers
 * @param heard that of the latest one that the leader has had
 * @param keep attempts to go on with; the worker forgets its others
 * @param runs the runs whose partitions are still needed
 * @param pauseMillis how long to wait before the next message, unless an attempt ends
 */
public record Assignments(
    long sequence,
    long heard,
    List<Long> keep,
    List<Assignment> start,
    List<LiveRun> runs,
    long pauseMillis)
    implements Packed {

  /** An answer that the worker ignores, but for its pause. */
  public static Assignments none(long pauseMillis) {
    return new Assignments(0, 0, List.of(), List.of(), List.of(), pauseMillis);
  }

  /** An attempt to start. */
  public record Assignment(
      long attempt, TaskKey task, byte[] work, List<Source> inputs, Priority priority) {}

  /**
   * An input and where it is. A long table is left out, and fetched once for each version.
   *
   * @param version changes whenever the table does
   */
  public record Source(Input input, long version, @Nullable PartitionLocations table) {}

  /** A run, with the stages whose partitions are no longer needed. */
  public record LiveRun(RunKey key, List<String> dropped) {}
}
