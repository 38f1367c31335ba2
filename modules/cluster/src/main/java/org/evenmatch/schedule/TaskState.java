package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/** What the scheduler knows of a task. Tasks sort by stage, then by position. */
final class TaskState implements Comparable<TaskState> {
  private static final double MIN_COST = 1e4;

  final StageState stage;
  final int index;
  final TaskPlan plan;
  final double cost;
  final List<TaskRange> inputs = new ArrayList<>(1);
  final List<TaskRange> readBy = new ArrayList<>(0);
  final List<Attempt> attempts = new ArrayList<>(1);

  /** The pairs that it scores, which are 0 until they are {@code counted}. */
  long comparisons;

  boolean counted;

  /** The attempt that counts, once one has ended. It is final when {@code logged}. */
  @Nullable AcceptedAttempt result;

  boolean logged;

  /** The worker, and its process, that has the partitions. */
  @Nullable WorkerState holder;

  String holderBoot = "";
  boolean available;

  /** Whether it must run: for the first time, or again for a reader of its partitions. */
  boolean wanted;

  /** The queue that should run it and that its comparisons are charged to. */
  WorkerQueue home;

  @Nullable WorkerQueue queuedIn;

  /** The worker of each fault. */
  final List<WorkerState> failedOn = new ArrayList<>(0);

  boolean metFullDisk;

  /** No worker with at most this heap gets the task, while there is a larger one. */
  long tooSmallHeap;

  TaskState(StageState stage, int index, TaskPlan plan, WorkerQueue home) {
    this.stage = stage;
    this.index = index;
    this.plan = plan;
    this.cost = plan.cost() > MIN_COST ? plan.cost() : MIN_COST;
    this.home = home;
    this.counted = plan.comparisons() != Task.UNCOUNTED;
    this.comparisons = counted ? plan.comparisons() : 0;
  }

  boolean hasFailed() {
    return tooSmallHeap > 0 || metFullDisk || !failedOn.isEmpty();
  }

  /** Whether none of its failures is likely to recur on this queue's worker. */
  boolean suits(WorkerQueue queue) {
    return queue.worker.heap > tooSmallHeap
        && !(metFullDisk && queue.diskFull)
        && !failedOn.contains(queue.worker);
  }

  boolean ready() {
    for (TaskRange input : inputs) {
      if (input.missing > 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int compareTo(TaskState other) {
    int byStage = Integer.compare(stage.order, other.stage.order);
    return byStage != 0 ? byStage : Integer.compare(index, other.index);
  }

  @Override
  public String toString() {
    return "task " + index + " of " + stage.name;
  }
}
