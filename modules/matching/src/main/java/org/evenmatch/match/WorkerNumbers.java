package org.evenmatch.match;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.task.FlowContext;

/** Translates between workers' ids and the planner's numbers. */
final class WorkerNumbers {
  private final List<FlowContext.Worker> workers;
  private final Map<String, Integer> numbers = new HashMap<>();

  WorkerNumbers(List<FlowContext.Worker> workers) {
    this.workers = workers;
    workers.forEach(worker -> numbers.put(worker.id(), numbers.size()));
  }

  /** The worker's number, or -1 if the plan does not use it. */
  int numberOf(String id) {
    return numbers.getOrDefault(id, -1);
  }

  String idOf(int number) {
    return workers.get(number).id();
  }
}
