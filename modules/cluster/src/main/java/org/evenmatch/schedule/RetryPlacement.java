package org.evenmatch.schedule;

import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Chooses the worker for a task that has failed, so that a run fails only if no node could do it.
 * Nodes that the run would otherwise spare are the last resort.
 */
final class RetryPlacement {
  /** How long a task waits for the only nodes that are large enough, which may be restarting. */
  static final Duration AWAY_LIMIT = Duration.ofSeconds(60);

  private final Scheduler scheduler;
  private final WorkerQueues queues;

  RetryPlacement(Scheduler scheduler, WorkerQueues queues) {
    this.scheduler = scheduler;
    this.queues = queues;
  }

  /** Notes a task's lack of memory, and returns whether some worker has more. */
  boolean outgrew(TaskState task, WorkerState tooSmall) {
    boolean anyLarger = largerThan(tooSmall.heap).findAny().isPresent();
    if (anyLarger) {
      task.tooSmallHeap = Math.max(task.tooSmallHeap, tooSmall.heap);
    }
    return anyLarger;
  }

  /** The queue in which the task must wait, or empty if it has no better chance in any. */
  Optional<WorkerQueue> choose(TaskState task) {
    if (!task.hasFailed()) {
      return Optional.empty();
    }
    if (task.home.usable() && task.suits(task.home)) {
      return Optional.of(task.home);
    }
    return largerThan(task.tooSmallHeap)
        .filter(queue -> task.tooSmallHeap > 0 || (queue.worker.able() && task.suits(queue)))
        .min(
            Comparator.comparing((WorkerQueue queue) -> !queue.worker.able())
                .thenComparing(queue -> !task.suits(queue))
                .thenComparing(WorkerQueue::spared)
                .thenComparing(queue -> queue.worker.ailing())
                .thenComparing(queue -> queue.resting)
                .thenComparingDouble(WorkerQueue::tasksPerThread));
  }

  private Stream<WorkerQueue> largerThan(long heap) {
    return scheduler.workers.all().stream()
        .filter(worker -> worker.heap > heap && (worker.computes || worker.spare))
        .filter(worker -> worker.able() || scheduler.clock - worker.heardAt < AWAY_LIMIT.toNanos())
        .map(queues::of);
  }
}
