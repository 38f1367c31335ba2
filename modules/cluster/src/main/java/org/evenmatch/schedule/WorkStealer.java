package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds work for a worker whose own queue is empty: an unstarted task of the worker that will
 * finish last, or else a second attempt at a task that is far too slow. A straggler's task also
 * goes to a worker that has only later stages left.
 */
final class WorkStealer {
  /** Ratios of speeds, over the run and lately, that noise and wrong estimates seldom reach. */
  private static final double STEADILY_FASTER = 1.35;

  private static final double SUDDENLY_FASTER = 2.5;

  /**
   * In a shorter run, speeds mostly show whose estimates were wrong and whose code was compiled.
   */
  private static final double EVIDENCE_NANOS = 5e9;

  /** A moved task must fetch what its own worker would have had at hand. */
  private static final double MOVE_FACTOR = 1.15;

  /** The first task from a worker shares no input with any that its thief has run. */
  private static final double FIRST_MOVE_FACTOR = 1.6;

  private static final double MOVE_NANOS = 1e7;

  /** The worker may have just begun a task that it holds, so taking one back must gain more. */
  private static final double TAKE_BACK_NANOS = 1e8;

  /** A worker that holds more than this cannot tell yet whether it will have time to spare. */
  private static final double HORIZON_NANOS = 1e9;

  private static final double REPEAT_NANOS = 5e8;
  private static final int MAX_ATTEMPTS = 3;
  private static final int VICTIMS_TRIED = 16;

  /**
   * A task to move or, if {@code repeat}, to run beside its other attempts.
   *
   * @param left the time until it is expected to be done without help
   */
  record Offer(TaskState task, WorkerQueue victim, boolean repeat, double left) {}

  private final RunSchedule run;
  private final ComparisonQuota quota;
  private final TreeSet<WorkerQueue> lastFirst = new TreeSet<>(WorkStealer::byLateness);

  /**
   * What the queues that will finish last offer. All workers that ask at one moment share the list.
   */
  private final List<Offer> offers = new ArrayList<>();

  private long offeredAt;

  WorkStealer(RunSchedule run, ComparisonQuota quota) {
    this.run = run;
    this.quota = quota;
  }

  /** Takes note of a queue's new backlog. */
  void update(WorkerQueue queue, long now) {
    offers.clear();
    lastFirst.remove(queue);
    queue.straggler = queue.pace.straggles();
    queue.finishAt = queue.worker.freeAt(now) + queue.queuedCost / queue.worker.rate();
    if (candidate(queue, now) != null) {
      lastFirst.add(queue);
    }
  }

  @Nullable Offer find(WorkerQueue thief, long now) {
    double wait = lastFirst.isEmpty() ? Double.MAX_VALUE : untilFree(thief.worker, now);
    if (wait > HORIZON_NANOS) {
      return null;
    }
    WorkerQueue last = thief.lastVictim;
    // Adjacent tasks share their input, so stay with a victim that is nearly as far behind.
    if (last != null
        && (last.straggler || !lastFirst.first().straggler)
        && last.finishAt - now > (lastFirst.first().finishAt - now) / 2) {
      Offer offer = candidate(last, now);
      if (offer != null && suits(offer, thief, wait, now)) {
        return offer;
      }
    }
    for (Offer offer : offers(now)) {
      if (suits(offer, thief, wait, now)) {
        return offer;
      }
    }
    return null;
  }

  /**
   * A straggler's task of a stage that the thief has left behind. Stages overlap, so the thief may
   * not be idle before the run ends, while all that follows from this stage waits for the task.
   */
  @Nullable Offer findOverdue(WorkerQueue thief, long now) {
    if (lastFirst.isEmpty() || !lastFirst.first().straggler) {
      return null;
    }
    int reached = stageReached(thief);
    return lastFirst.stream()
        .limit(VICTIMS_TRIED)
        .filter(victim -> outpaces(thief, victim))
        .flatMap(victim -> tasksBefore(reached, victim))
        .filter(offer -> mayTake(offer, thief, now))
        .findFirst()
        .orElse(null);
  }

  /** The order of the earliest stage that keeps all its threads busy, or 0 if none does. */
  private int stageReached(WorkerQueue queue) {
    Stream<TaskState> held =
        queue.worker.held.stream()
            .filter(attempt -> attempt.run.equals(run))
            .skip(queue.worker.threads - 1L)
            .map(attempt -> attempt.task);
    return Stream.concat(held, queue.queue.stream().limit(1))
        .mapToInt(task -> task.stage.order)
        .min()
        .orElse(0);
  }

  /** The tasks of earlier stages that only this worker has, the least advanced first. */
  private Stream<Offer> tasksBefore(int order, WorkerQueue victim) {
    Stream<Offer> queued =
        victim.queue.stream()
            .takeWhile(task -> task.stage.order < order)
            .map(task -> new Offer(task, victim, false, 0));
    Stream<Offer> held =
        victim.worker.held.reversed().stream()
            .filter(it -> it.run.equals(run) && it.task.stage.order < order)
            .filter(it -> it.task.ready() && it.task.attempts.size() == 1)
            .map(it -> new Offer(it.task, victim, it.step == WorkerReport.Step.COMPUTING, 0));
    return Stream.concat(queued, held).filter(offer -> offer.task.counted);
  }

  private List<Offer> offers(long now) {
    if (offers.isEmpty() || offeredAt != now) {
      offers.clear();
      offeredAt = now;
      Iterator<WorkerQueue> victims = lastFirst.iterator();
      for (int tried = 0; tried < VICTIMS_TRIED && victims.hasNext(); tried++) {
        Offer offer = candidate(victims.next(), now);
        if (offer != null) {
          offers.add(offer);
        }
      }
    }
    return offers;
  }

  private boolean suits(Offer offer, WorkerQueue thief, double wait, long now) {
    WorkerState worker = thief.worker;
    TaskState task = offer.task;
    double margin = task.attempts.isEmpty() ? MOVE_NANOS : TAKE_BACK_NANOS;
    double factor =
        offer.repeat || offer.victim.equals(thief.lastVictim) ? MOVE_FACTOR : FIRST_MOVE_FACTOR;
    double needs = wait + worker.nanosFor(task.cost) * factor + task.plan.moveCost() + margin;
    // Fetching partitions again burdens their holders, who may be the cause of the delay.
    boolean pays =
        offer.repeat
            ? worker.idle() && (needs + REPEAT_NANOS) * (task.inputs.isEmpty() ? 1 : 2) < offer.left
            : needs < offer.left;
    return (pays || rescues(offer, thief)) && mayTake(offer, thief, now);
  }

  private boolean mayTake(Offer offer, WorkerQueue thief, long now) {
    WorkerState worker = thief.worker;
    TaskState task = offer.task;
    return !offer.victim.equals(thief)
        && !(outpaces(offer.victim, thief) && !offer.victim.worker.stuck(now))
        && worker.heap > task.tooSmallHeap
        && (task.suits(thief) || offer.victim.worker.stuck(now))
        && task.attempts.stream().noneMatch(attempt -> attempt.worker.equals(worker))
        && fair(offer, thief, now);
  }

  /** Estimates of a straggler's time come too late, so none is asked for. */
  private static boolean rescues(Offer offer, WorkerQueue thief) {
    return outpaces(thief, offer.victim)
        && (!offer.repeat || (thief.worker.idle() && offer.task.attempts.size() == 1));
  }

  private static boolean outpaces(WorkerQueue one, WorkerQueue other) {
    return other.pace.straggles() && !one.pace.straggles();
  }

  private static int byLateness(WorkerQueue a, WorkerQueue b) {
    if (a.straggler != b.straggler) {
      return a.straggler ? -1 : 1;
    }
    int byTime = Double.compare(b.finishAt, a.finishAt);
    return byTime != 0 ? byTime : Integer.compare(a.worker.number, b.worker.number);
  }

  private static double untilFree(WorkerState worker, long now) {
    return worker.idle() ? 0 : worker.freeAt(now) - now;
  }

  private boolean fair(Offer offer, WorkerQueue thief, long now) {
    WorkerState victim = offer.victim.worker;
    if (victim.stuck(now)) {
      return quota.allowsStranded(thief, offer.task, now);
    }
    return quota.allows(
        thief,
        offer.task,
        offer.repeat
            || offer.victim.helpedStraggler
            || outpaces(thief, offer.victim)
            || isFaster(thief, offer.victim));
  }

  private static boolean isFaster(WorkerQueue thief, WorkerQueue victim) {
    return Math.max(thief.doneNanos, victim.doneNanos + victim.queuedCost / victim.rate())
            > EVIDENCE_NANOS
        && (thief.rate() > STEADILY_FASTER * victim.rate()
            || thief.worker.rate() > SUDDENLY_FASTER * victim.worker.rate());
  }

  /** The task that a queue would give up first. One whose pairs are uncounted stays. */
  private @Nullable Offer candidate(WorkerQueue queue, long now) {
    for (TaskState task : queue.queue.descendingSet()) {
      if (task.counted) {
        return new Offer(task, queue, false, queue.finishAt - now);
      }
    }
    List<Attempt> held = queue.worker.held;
    TaskState repeat = null;
    for (int i = held.size() - 1; i >= 0; i--) {
      Attempt attempt = held.get(i);
      int attempts = attempt.task.attempts.size();
      if (!attempt.run.equals(run) || !attempt.task.ready() || !attempt.task.counted) {
        continue;
      }
      // A task in a slot has begun to fetch its partitions, and would lose what it has.
      int begun =
          attempt.task.inputs.isEmpty()
              ? queue.worker.threads
              : Scheduler.slots(queue.worker.threads);
      if (i >= begun && attempt.step != WorkerReport.Step.COMPUTING && attempts == 1) {
        return new Offer(attempt.task, queue, false, queue.finishAt - now);
      }
      if (attempts < (repeat == null ? MAX_ATTEMPTS : repeat.attempts.size())) {
        repeat = attempt.task;
      }
    }
    if (repeat == null) {
      return null;
    }
    double soonest = Double.MAX_VALUE;
    for (Attempt attempt : repeat.attempts) {
      soonest = Math.min(soonest, attempt.worker.freeAt(now));
    }
    return new Offer(repeat, queue, true, soonest - now);
  }
}
