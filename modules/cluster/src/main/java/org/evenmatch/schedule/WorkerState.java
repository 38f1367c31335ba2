package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node, the attempts that it holds for all runs, and how fast it has been. */
final class WorkerState {
  private static final long STUCK_NANOS = 15_000_000_000L;

  private static final long HANGING_NANOS = 2_000_000_000L;
  private static final double DELAY_MEMORY_NANOS = 3e10;

  /** Covers a task's fetching and saving, and the way of its report. */
  private static final double SLACK_NANOS = 1e9;

  /** Lets a worker of few slots hold some seconds of short tasks. */
  private static final int MORE_HELD = 12;

  final String id;
  final int number;
  final List<Attempt> held = new ArrayList<>();
  private final ThroughputEstimator throughput = new ThroughputEstimator();
  private final ThroughputEstimator allThreads;
  String name = "";
  String boot = "";
  int threads = 1;
  long heap;
  boolean up;
  boolean computes;
  boolean spare;
  boolean unreliable;

  /**
   * The last message's number, or zero if none has come since the worker was last seen to start.
   */
  long sequence;

  long heardAt;

  /** Until then it may keep results to itself. */
  long quietUntil;

  /** Whether its last message has been answered, so that the next is due at {@link #dueAt}. */
  boolean awaited;

  long dueAt;

  /** The longest delay of its messages, which fades from {@link #heardAt} on. */
  private double worstDelay;

  /** When it last finished a task or stopped being idle. */
  long markedAt;

  long progressedAt;

  /** Whether it has been silent for so long that nothing relies on it, though it seems to be up. */
  boolean unresponsive;

  /** Whether it has lost an attempt since its last message, perhaps because it is paused. */
  boolean relieved;

  /** Whether a run waits for it, so that its held call should be answered to see if it lives. */
  boolean signWanted;

  /** The logarithm of its usual time over its peers', and its last turn among the slow ones. */
  double lag;

  long demotion;

  /** Until then it counts as one of the few on which the rounds of a large cluster run. */
  long servesRoundsUntil = Long.MIN_VALUE;

  WorkerState(String id, int number, ThroughputEstimator allThreads) {
    this.id = id;
    this.number = number;
    this.allThreads = allThreads;
  }

  @Nullable Attempt find(long attempt) {
    for (Attempt own : held) {
      if (own.id == attempt) {
        return own;
      }
    }
    return null;
  }

  /** Notes a message. */
  void heard(long now) {
    worstDelay = Math.max(pastDelay(now), overdue(now));
    heardAt = now;
    awaited = false;
    signWanted = false;
  }

  double pastDelay(long now) {
    return worstDelay == 0 ? 0 : worstDelay * Math.exp((heardAt - now) / DELAY_MEMORY_NANOS);
  }

  double overdue(long now) {
    return awaited ? Math.max(0, now - dueAt) : 0;
  }

  boolean usable() {
    return computes && able();
  }

  /** Whether it can take tasks, if only as a last resort. */
  boolean able() {
    return up && (computes || spare) && !unresponsive;
  }

  /**
   * Whether it may take one more task of a worker that is away. Readers wait for lost partitions,
   * so those are remade one to a thread.
   */
  boolean hasRoomForStranded(TaskState task) {
    return task.result != null
        ? held.stream().filter(attempt -> attempt.task.result != null).count() < threads
        : held.stream().filter(attempt -> attempt.stranded).count() < Scheduler.slots(threads);
  }

  /** See {@link RunSchedule#giveWay}. */
  boolean admits(RunSchedule run) {
    return !run.share.givesWay
        || held.stream().filter(attempt -> attempt.run.share.givesWay).count()
            < Math.max(1, threads / 2);
  }

  /** Upkeep has workers enough without those of the rounds. */
  boolean mayHelp(RunSchedule run, long now) {
    return !run.share.givesWay || now >= servesRoundsUntil;
  }

  boolean idle() {
    return held.size() < threads;
  }

  boolean ailing() {
    return unreliable && !computes;
  }

  /**
   * Whether it is ailing and gets nowhere with its last tasks, as on a stalled disk. Those of a run
   * that has drafted it would only come back.
   */
  boolean hangs(long now) {
    return ailing()
        && now - progressedAt > HANGING_NANOS
        && held.stream().anyMatch(attempt -> !attempt.run.queues.of(this).drafted);
  }

  boolean stuck(long now) {
    return (relieved || !held.isEmpty()) && now - progressedAt > STUCK_NANOS;
  }

  /** Planned cost per nanosecond, over all its threads. */
  double rate() {
    return throughput.rate(allThreads.rate(1) * threads);
  }

  /** Whether it can take another attempt, if it may hold this much time beyond its slots. */
  boolean hasRoom(double lookaheadNanos) {
    int slots = Scheduler.slots(threads);
    return held.size() < slots
        || (held.size() < 4 * slots + MORE_HELD
            && heldNanos() * (held.size() - slots + 1) / held.size() < lookaheadNanos);
  }

  /**
   * Whether a task would get a slot before the attempts that it overtakes: those of its run's later
   * stages and, if its run is short, those of long runs.
   */
  boolean hasRoomAhead(RunSchedule run, TaskState task) {
    boolean urgent = run.share.urgent();
    int before = 0;
    for (Attempt other : held) {
      before += other.isLaterThan(run, task) || (urgent && !other.priority.urgent()) ? 0 : 1;
    }
    return before < Scheduler.slots(threads);
  }

  /** Adds an attempt in its place. One of an earlier stage goes ahead of its run's later ones. */
  void hold(Attempt attempt) {
    for (Attempt other : held) {
      if (other.isLaterThan(attempt.run, attempt.task)) {
        attempt.priority = attempt.priority.ahead(other.priority);
      }
    }
    int place = held.size();
    while (place > 0 && attempt.priority.precedes(held.get(place - 1).priority)) {
      place--;
    }
    held.add(place, attempt);
  }

  /** Notes a finished task, and returns the worker's time that it took. */
  double finished(TaskState task, long now, int workers) {
    // Threads without a task say nothing about speed.
    double busyThreads = Math.min(threads, held.size());
    double nanos = (now - markedAt) * busyThreads / threads;
    throughput.add(task.cost, nanos, 1);
    allThreads.add(task.cost, nanos * threads, workers);
    markedAt = now;
    progressedAt = now;
    return nanos;
  }

  /** When its attempts should end. Once they are overdue, it expects as much delay again. */
  double freeAt(long now) {
    if (held.isEmpty()) {
      return now;
    }
    double all = heldNanos();
    double left = Math.abs(markedAt + all - now);
    TaskState first = held.getFirst().task;
    double firstNanos = nanosFor(first.cost) + held.getFirst().moveNanos;
    double late = now - Math.max(markedAt + firstNanos + SLACK_NANOS, (double) quietUntil);
    // Behind a late task the others have not begun, unless it only waits for partitions.
    boolean blocked = late > 0 && first.inputs.isEmpty();
    return now + (blocked ? Math.max(left, all - firstNanos + late) : left);
  }

  /** How long one task takes on one thread. */
  double nanosFor(double cost) {
    return cost * threads / rate();
  }

  private double heldNanos() {
    double sum = 0;
    double largest = 0;
    double moving = 0;
    for (Attempt attempt : held) {
      moving += attempt.moveNanos;
      sum += attempt.task.cost;
      largest = Math.max(largest, attempt.task.cost);
    }
    return Math.max(sum / rate(), nanosFor(largest)) + moving / threads;
  }
}
