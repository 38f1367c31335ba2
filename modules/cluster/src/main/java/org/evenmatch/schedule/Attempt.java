package org.evenmatch.schedule;

import org.jspecify.annotations.Nullable;

/** One try at a task, which a worker holds or is about to get. */
final class Attempt {
  final long id;
  final RunSchedule run;
  final TaskState task;
  final WorkerState worker;

  /** Whether its task was meant for a worker that is away. */
  final boolean stranded;

  /** The time that it spends on fetching what its planned worker had at hand. */
  final double moveNanos;

  final long heldAt;

  Priority priority;
  WorkerReport.Step step = WorkerReport.Step.WAITING;

  /** As last reported. */
  int pulse;

  /** Null once the worker has shown that it has the attempt. */
  Assignments.@Nullable Assignment unconfirmed;

  Attempt(
      long id, RunSchedule run, TaskState task, WorkerState worker, Priority priority, long now) {
    this.heldAt = now;
    this.id = id;
    this.run = run;
    this.task = task;
    this.worker = worker;
    this.priority = priority;
    this.moveNanos = worker.id.equals(task.plan.worker()) ? 0 : task.plan.moveCost();
    this.stranded = task.queuedIn != null && !task.queuedIn.equals(task.home);
  }

  /** Whether it is of the same run as a task, and of a stage that goes after that one's. */
  boolean isLaterThan(RunSchedule otherRun, TaskState other) {
    return run.equals(otherRun) && task.stage.order > other.stage.order;
  }
}
