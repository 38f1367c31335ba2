package org.evenmatch.schedule;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the worker whose partitions hold a whole exchange up, though it is not down. One reader's
 * word is not enough, as that reader or its relay may be what is slow.
 */
final class LateSenders {
  private static final int WITNESSES = 4;

  private final Map<WorkerState, Set<WorkerState>> witnesses = new HashMap<>();

  /**
   * Notes that a task had all its input long before one source's, and returns the tasks to run
   * again elsewhere. Those with inputs of their own are left out, as that may cost far more.
   */
  List<TaskState> late(WorkerState source, TaskState task, WorkerState reader) {
    List<TaskState> scans =
        task.inputs.stream()
            .flatMap(input -> input.producers.stream())
            .filter(producer -> source.equals(producer.holder) && producer.inputs.isEmpty())
            .toList();
    Set<WorkerState> readers = witnesses.computeIfAbsent(source, _ -> new HashSet<>());
    if (scans.isEmpty() || !readers.add(reader) || readers.size() < WITNESSES) {
      return List.of();
    }
    readers.clear();
    return scans;
  }
}
