package org.evenmatch.metadata;

import java.util.List;
import org.evenmatch.task.RunEvent;

/** A run's tallies and timeline, or news to add to them. They never affect the result. */
public record RunFigures(List<WorkerCounters> tallies, List<RunEvent> events) {
  public static final RunFigures NONE = new RunFigures(List.of(), List.of());
}
