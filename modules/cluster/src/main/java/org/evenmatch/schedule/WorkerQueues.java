package org.evenmatch.schedule;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps each of a run's ready tasks in its worker's queue, or in the pool if that one is away. */
final class WorkerQueues {
  private static final long FIRST_REST_NANOS = 200_000_000;
  private static final long LONGEST_REST_NANOS = 4_000_000_000L;
  private static final long FORGIVE_NANOS = 30_000_000_000L;

  final ComparisonQuota quota;
  final RetryPlacement retries;
  private final WorkStealer stealer;
  private final Scheduler scheduler;

  private final Map<WorkerState, WorkerQueue> queues = new LinkedHashMap<>();

  private final WorkerQueue pool =
      new WorkerQueue(new WorkerState("", -1, new ThroughputEstimator()));
  private final Queue<WorkerQueue> touched = new ArrayDeque<>();

  WorkerQueues(Scheduler scheduler, RunSchedule run) {
    this.scheduler = scheduler;
    this.quota = new ComparisonQuota(scheduler);
    this.retries = new RetryPlacement(scheduler, this);
    this.stealer = new WorkStealer(run, quota);
  }

  WorkerQueue of(@Nullable WorkerState worker) {
    return worker == null ? pool : queues.computeIfAbsent(worker, WorkerQueue::new);
  }

  /** Leaves all other workers without tasks. An empty set ends that. */
  void confine(Set<String> ids) {
    quota.confinedTo = ids.isEmpty() ? Integer.MAX_VALUE : ids.size();
    boolean disturbed = quota.disturbed;
    for (WorkerState worker : scheduler.workers.all()) {
      WorkerQueue queue = of(worker);
      boolean excluded = !ids.isEmpty() && !ids.contains(worker.id);
      if (excluded != queue.excluded) {
        queue.excluded = excluded;
        usabilityChanged(queue);
      }
    }
    // No worker has failed, so the promised balance still holds.
    quota.disturbed = disturbed;
  }

  /** Puts a task where it now belongs, and takes back attempts that can be of no use. */
  void place(TaskState task) {
    boolean ready = task.ready();
    if (!task.attempts.isEmpty() && !(task.wanted && ready)) {
      for (Attempt attempt : List.copyOf(task.attempts)) {
        if (!task.wanted || attempt.step == WorkerReport.Step.WAITING) {
          scheduler.takeBack(attempt);
        }
      }
    }
    boolean waits = task.wanted && ready && task.attempts.isEmpty();
    WorkerQueue from = task.queuedIn;
    WorkerQueue to = waits ? queueFor(task) : null;
    if (Objects.equals(from, to)) {
      return;
    }
    task.queuedIn = to;
    if (from != null) {
      from.queue.remove(task);
      from.queuedCost = from.queue.isEmpty() ? 0 : from.queuedCost - task.cost;
      touch(from);
    }
    if (to != null) {
      to.queue.add(task);
      to.queuedCost += task.cost;
      touch(to);
      scheduler.offerWork(to.equals(pool) ? null : to.worker);
    }
  }

  private WorkerQueue queueFor(TaskState task) {
    WorkerQueue chosen = retries.choose(task).orElse(null);
    if (chosen == null) {
      return task.home.usable() ? task.home : pool;
    }
    chosen.drafted |= chosen.spared();
    rehome(task, chosen);
    return chosen;
  }

  /** The next task that is this worker's own, or nobody's. Earlier stages go first. */
  @Nullable TaskState next(WorkerQueue queue, long now) {
    TaskState own = queue.queue.isEmpty() ? null : queue.queue.first();
    TaskState loose = pool.queue.isEmpty() ? null : pool.queue.first();
    boolean looseFirst =
        loose != null
            && (own == null || loose.stage.order <= own.stage.order)
            && queue.worker.hasRoomForStranded(loose)
            && quota.allowsStranded(queue, loose, now);
    return looseFirst ? loose : own;
  }

  /** Makes a queue the one that the task's comparisons count for. */
  void rehome(TaskState task, WorkerQueue queue) {
    task.home.charged -= task.comparisons;
    task.home = queue;
    charge(task);
  }

  /** Counts a task's comparisons for its queue. */
  void charge(TaskState task) {
    task.home.charged += task.comparisons;
    if (!task.home.equals(pool)) {
      quota.enlist(task.home, task);
    }
  }

  /**
   * Moves a new stage's tasks off the workers that they would take past the limit. Its plan does
   * not know which tasks of earlier stages have moved.
   */
  void relieve(StageState stage) {
    for (TaskState task : stage.tasks.reversed()) {
      WorkerQueue from = task.home;
      if (task.comparisons > 0 && task.result == null && from.usable() && quota.exceeded(from)) {
        WorkerQueue to = leastCharged(worker -> quota.admits(of(worker))).orElse(from);
        if (to.charged + task.comparisons < from.charged) {
          from.gained -= task.comparisons;
          to.gained += task.comparisons;
          rehome(task, to);
        }
      }
    }
  }

  private Optional<WorkerQueue> leastCharged(Predicate<WorkerState> suitable) {
    return scheduler.workers.all().stream()
        .filter(suitable)
        .map(this::of)
        .filter(WorkerQueue::usable)
        .min(Comparator.comparingLong(queue -> queue.charged));
  }

  /** Call this when a queue has become usable or has stopped being so. */
  void usabilityChanged(WorkerQueue queue) {
    quota.disturbed |= quota.comparisons > 0;
    if (queue.usable()) {
      pool.queue.stream().filter(task -> task.home.equals(queue)).toList().forEach(this::place);
      scheduler.offerWork(queue.worker);
    } else {
      List.copyOf(queue.queue).forEach(this::place);
    }
  }

  /**
   * Backs off from a worker: it gets none of this run's tasks for a time that doubles with each
   * failure.
   */
  void rest(WorkerQueue queue, long now) {
    if (!queue.resting) {
      queue.backoffs = now - queue.restUntil > FORGIVE_NANOS ? 0 : Math.min(queue.backoffs + 1, 20);
      queue.restUntil = now + Math.min(FIRST_REST_NANOS << queue.backoffs, LONGEST_REST_NANOS);
      queue.resting = true;
      usabilityChanged(queue);
    }
  }

  /** The same for the longest time at once. */
  void restLong(WorkerQueue queue, long now) {
    rest(queue, now);
    queue.restUntil = now + LONGEST_REST_NANOS;
  }

  Map<String, Double> speeds() {
    return queues.values().stream()
        .filter(queue -> queue.doneNanos > 0)
        .collect(Collectors.toMap(queue -> queue.worker.id, WorkerQueue::rate));
  }

  void touch(WorkerQueue queue) {
    if (!queue.touched && !queue.equals(pool)) {
      queue.touched = true;
      touched.add(queue);
    }
  }

  WorkStealer.@Nullable Offer offer(WorkerQueue thief, long now) {
    return updatedStealer(now).find(thief, now);
  }

  WorkStealer.@Nullable Offer overdue(WorkerQueue thief, long now) {
    return updatedStealer(now).findOverdue(thief, now);
  }

  private WorkStealer updatedStealer(long now) {
    for (WorkerQueue queue; (queue = touched.poll()) != null; ) {
      queue.touched = false;
      stealer.update(queue, now);
    }
    return stealer;
  }

  /** Accounts for a task that moves or is repeated. The caller gives it to the thief. */
  void take(WorkStealer.Offer offer, WorkerQueue thief) {
    TaskState task = offer.task();
    long comparisons = task.comparisons;
    thief.lastVictim = offer.victim();
    thief.helpedStraggler |= offer.victim().straggler;
    thief.gained += comparisons;
    if (!task.attempts.isEmpty()) {
      // The other worker may score some or all of these pairs too.
      task.home.charged += comparisons;
    }
    if (!offer.repeat()) {
      offer.victim().gained -= comparisons;
      List.copyOf(task.attempts).forEach(scheduler::takeBack);
    }
    touch(offer.victim());
  }

  void tick(long now) {
    for (WorkerQueue queue : List.copyOf(queues.values())) {
      if (queue.resting && now >= queue.restUntil) {
        queue.resting = false;
        usabilityChanged(queue);
      }
      if (!queue.worker.able()) {
        // Tasks wait here only for a larger heap, and not for ever.
        List.copyOf(queue.queue).forEach(this::place);
      }
      if (!queue.worker.held.isEmpty()) {
        queue.pace.review(now);
        touch(queue);
      }
    }
  }
}
