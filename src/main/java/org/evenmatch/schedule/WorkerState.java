package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.List;

/** A node, the attempts that it holds for all runs, and how fast it has been. */
final class WorkerState {
  /** A worker holds this much work at least, so that it never waits for a round trip. */
  private static final double LOOKAHEAD_NANOS = 5e7;

  final String id;
  final int number;
  final List<Attempt> held = new ArrayList<>();
  private final Pace pace = new Pace();
  private final Pace allThreads;
  String name = "";
  String boot = "";
  int threads = 1;
  boolean up;
  boolean computes;

  /**
   * The last message's number, or zero if none has come since the worker was last seen to start.
   */
  long sequence;

  long heardAt;

  /** When it last finished a task or stopped being idle. */
  long markedAt;

  long progressedAt;

  /** Whether it has sent nothing for so long that it gets no tasks, though it seems to be up. */
  boolean mute;

  WorkerState(String id, int number, Pace allThreads) {
    this.id = id;
    this.number = number;
    this.allThreads = allThreads;
  }

  boolean usable() {
    return up && computes && !mute;
  }

  /** Planned cost per nanosecond, over all its threads. */
  double rate() {
    return pace.rate(allThreads.rate(1) * threads);
  }

  boolean hasRoom() {
    int slots = Scheduler.slots(threads);
    return held.size() < slots || (held.size() < 4 * slots && heldNanos() < LOOKAHEAD_NANOS);
  }

  void finished(TaskState task, long now, int workers) {
    // Threads without a task say nothing about speed.
    double busyThreads = Math.min(threads, held.size());
    pace.add(task.cost, (now - markedAt) * busyThreads / threads, 1);
    allThreads.add(task.cost, (now - markedAt) * busyThreads, workers);
    markedAt = now;
    progressedAt = now;
  }

  /** When its attempts should end. Once they are overdue, it expects as much delay again. */
  double freeAt(long now) {
    double due = held.isEmpty() ? now : markedAt + heldNanos();
    return now + Math.abs(due - now);
  }

  /** How long one task takes on one thread. */
  double nanosFor(double cost) {
    return cost * threads / rate();
  }

  private double heldNanos() {
    double sum = 0;
    double largest = 0;
    for (Attempt attempt : held) {
      sum += attempt.task.cost;
      largest = Math.max(largest, attempt.task.cost);
    }
    return Math.max(sum / rate(), nanosFor(largest));
  }
}
