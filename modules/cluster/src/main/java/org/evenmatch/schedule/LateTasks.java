package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps one worker from holding up a run that is confined to a few. Its stages last tenths of a
 * second, which is over before {@link WorkStealer} has an estimate. A late task is repeated on an
 * idle worker if the promised balance has room for that, and a silent worker is given up.
 */
final class LateTasks {
  /** A task that is out for so long makes the run ask its workers for signs of life. */
  static final long SIGN_NANOS = 100_000_000;

  /** Such a silence is a failure, which the promised balance does not cover. */
  static final long SILENT_NANOS = 1_000_000_000;

  /** With a longer gap between two ticks, the leader itself has stood still. */
  private static final long TICK_GAP_NANOS = 400_000_000;

  private static final double TIMES_USUAL = 2;
  private static final double SLACK_NANOS = 50e6;

  /** A worker's time for each unit of a task's weight. */
  private record Time(WorkerState worker, double perCost) {}

  private final Scheduler scheduler;
  private final RunSchedule run;
  private final Map<StageState, List<Time>> times = new HashMap<>();
  private List<WorkerQueue> queues = List.of();
  private long tickedAt;
  private long resumedAt;

  LateTasks(Scheduler scheduler, RunSchedule run) {
    this.scheduler = scheduler;
    this.run = run;
  }

  /** Watches these workers from now on. */
  void watch(Set<String> ids, long now) {
    if (queues.isEmpty()) {
      tickedAt = now;
      resumedAt = now;
    }
    queues =
        scheduler.workers.all().stream()
            .filter(worker -> ids.contains(worker.id))
            .map(run.queues::of)
            .toList();
  }

  /** Notes an attempt that has succeeded, before the task's others are taken back. */
  void finished(Attempt attempt, long now) {
    TaskState task = attempt.task;
    if (queues.isEmpty() || task.result != null) {
      return;
    }
    // One that was overtaken has taken at least so long.
    Attempt first = task.attempts.getFirst();
    List<Time> ofStage = times.computeIfAbsent(task.stage, _ -> new ArrayList<>());
    ofStage.add(new Time(first.worker, (now - first.heldAt) / weight(task)));
    if (task.stage.finished + 1 == task.stage.tasks.size()) {
      double usual = median(ofStage);
      if (ofStage.size() >= Roster.LEAST_TASKS && usual > 0) {
        ofStage.forEach(time -> scheduler.roster.took(time.worker, time.perCost / usual));
      }
      times.remove(task.stage);
    }
  }

  void tick(long now) {
    resumedAt = now - tickedAt > TICK_GAP_NANOS ? now : resumedAt;
    tickedAt = now;
    List<Attempt> old =
        queues.stream()
            .flatMap(queue -> queue.worker.held.stream())
            .filter(it -> it.run.equals(run) && now - it.heldAt > SIGN_NANOS)
            .toList();
    if (old.isEmpty() || run.failure() != null) {
      return;
    }
    old.stream().filter(attempt -> isLate(attempt, now)).forEach(attempt -> repeat(attempt, now));
    for (WorkerQueue queue : queues) {
      WorkerState worker = queue.worker;
      List<Attempt> held = worker.held.stream().filter(it -> it.run.equals(run)).toList();
      List<TaskState> outputs = queue.outputs.stream().filter(it -> isRead(it, worker)).toList();
      if (!held.isEmpty() || !outputs.isEmpty()) {
        worker.signWanted |= now - worker.heardAt > SIGN_NANOS;
        if (silence(worker, now) > Math.max(SILENT_NANOS, 2 * worker.pastDelay(now))
            && queues.stream().anyMatch(other -> answers(other, now))) {
          giveUp(queue, held, outputs, now);
        }
      }
    }
  }

  private double silence(WorkerState worker, long now) {
    return Math.min(worker.overdue(now), (double) (now - resumedAt));
  }

  private static boolean answers(WorkerQueue queue, long now) {
    return queue.usable() && queue.worker.sequence != 0 && queue.worker.overdue(now) <= SIGN_NANOS;
  }

  private static boolean isRead(TaskState output, WorkerState worker) {
    return worker.equals(output.holder)
        && output.readBy.stream().anyMatch(range -> range.needers > 0);
  }

  private boolean isLate(Attempt attempt, long now) {
    TaskState task = attempt.task;
    if (task.attempts.size() > 1 || !task.ready()) {
      return false;
    }
    List<Time> peers = times.getOrDefault(task.stage, List.of());
    return silence(attempt.worker, now) > SIGN_NANOS
        || (2 * peers.size() >= task.stage.tasks.size()
            && now - attempt.heldAt > SLACK_NANOS + TIMES_USUAL * median(peers) * weight(task));
  }

  /** A small task takes about as long as an average one, as most of that is calls. */
  private static double weight(TaskState task) {
    return Math.max(task.cost, task.stage.cost / task.stage.tasks.size());
  }

  private static double median(List<Time> times) {
    return times.stream().mapToDouble(Time::perCost).sorted().toArray()[times.size() / 2];
  }

  private void repeat(Attempt late, long now) {
    TaskState task = late.task;
    queues.stream()
        .filter(queue -> !queue.worker.equals(late.worker) && answers(queue, now))
        .filter(queue -> queue.worker.idle() && task.suits(queue))
        .filter(queue -> run.queues.quota.allowsRepeat(queue, task))
        .min(Comparator.comparing(queue -> queue.worker, scheduler.roster.order(now)))
        .ifPresent(
            helper -> {
              run.queues.take(
                  new WorkStealer.Offer(task, run.queues.of(late.worker), true, 0), helper);
              scheduler.assign(run, task, helper.worker, now);
            });
  }

  private void giveUp(WorkerQueue queue, List<Attempt> held, List<TaskState> outputs, long now) {
    run.queues.rest(queue, now);
    run.lost(queue.worker, "is silent");
    held.forEach(scheduler::abandon);
    outputs.forEach(run::forgetOutput);
  }
}
