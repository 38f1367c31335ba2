package org.evenmatch.metadata;

import java.util.List;
import org.evenmatch.task.RunEvent;
import org.jspecify.annotations.Nullable;

/**
 * A run's tallies and timeline, or news to add to them. They never affect the result.
 *
 * @param omitsIdle true if idle workers have no tally, so that a small run's commit does not grow
 *     with a large cluster; null before format 8
 */
public record RunFigures(
    List<WorkerCounters> tallies, List<RunEvent> events, @Nullable Boolean omitsIdle) {
  public static final RunFigures NONE = new RunFigures(List.of(), List.of());

  public RunFigures(List<WorkerCounters> tallies, List<RunEvent> events) {
    this(tallies, events, null);
  }
}
