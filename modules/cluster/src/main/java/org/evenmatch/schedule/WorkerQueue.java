package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One run's ready tasks for one worker, or those that any worker may take. */
final class WorkerQueue {
  final WorkerState worker;
  final Pace pace;
  final TreeSet<TaskState> queue = new TreeSet<>();

  /** Tasks whose partitions this worker has held. */
  final List<TaskState> outputs = new ArrayList<>();

  double queuedCost;
  double doneCost;
  double doneNanos;

  /** The comparisons that it has done, is doing or is meant to do. */
  long charged;

  /** How many more comparisons it has than planned, by taking them from others. */
  long gained;

  /** When it should finish. It changes only while the queue is outside the sorted set. */
  double finishAt;

  /** Whether it is helped before all others. It changes together with {@link #finishAt}. */
  boolean straggler;

  /** Whether it has taken a straggler's task, and so may need help with its own. */
  boolean helpedStraggler;

  /** Whether {@link #finishAt} is out of date. */
  boolean touched;

  @Nullable WorkerQueue lastVictim;

  /** Whether the run is confined to other workers. */
  boolean excluded;

  /** Whether a task has needed this worker, so that the run no longer spares it. */
  boolean drafted;

  /** Whether a full disk has refused a task here since one last succeeded. */
  boolean diskFull;

  boolean resting;
  long restUntil;
  int backoffs;

  WorkerQueue(WorkerState worker) {
    this.worker = worker;
    this.pace = new Pace(worker);
  }

  /** Its speed over the whole run, which is far steadier than its worker's recent rate. */
  double rate() {
    return doneNanos > 0 ? doneCost / doneNanos : worker.rate();
  }

  boolean usable() {
    return worker.able() && !resting && (drafted || !spared());
  }

  boolean spared() {
    return !worker.computes || excluded;
  }

  double tasksPerThread() {
    return (double) (queue.size() + worker.held.size()) / worker.threads;
  }
}
