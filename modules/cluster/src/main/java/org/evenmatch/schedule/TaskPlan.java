package org.evenmatch.schedule;

import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.base.Wire;
import org.evenmatch.task.Input;
import org.evenmatch.task.Task;

/** A {@link Task} whose work is encoded only when it is handed out. */
public record TaskPlan(
    Supplier<byte[]> work,
    List<Input> inputs,
    String worker,
    long comparisons,
    double cost,
    double moveCost) {
  public TaskPlan(
      Supplier<byte[]> work, List<Input> inputs, String worker, long comparisons, double cost) {
    this(work, inputs, worker, comparisons, cost, 0);
  }

  public static TaskPlan of(Task<?> task) {
    return new TaskPlan(
        () -> Wire.encode(task.work()),
        task.inputs(),
        task.worker(),
        task.comparisons(),
        task.cost(),
        task.moveCost());
  }
}
