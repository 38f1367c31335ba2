package org.evenmatch.schedule;

/**
 * Tells whether a worker is a straggler in a run. Planned costs are off by another factor in each
 * stage, so it compares the worker's times with what the same stages' tasks took on all workers.
 */
final class Pace {
  private static final double TIMES_SLOWER = 2.5;

  /** A message or a garbage collection can explain less. */
  private static final double LEAST_DELAY_NANOS = 3e8;

  private static final double MEMORY_NANOS = 5e9;

  private final WorkerState worker;

  /** Its threads' recent time, and what the same tasks would have taken elsewhere. */
  private double spent;

  private double usual;
  private boolean straggles;

  /** What the tasks that it has finished as a straggler would have taken elsewhere. */
  private double evidence;

  Pace(WorkerState worker) {
    this.worker = worker;
  }

  boolean straggles() {
    return straggles;
  }

  /**
   * Notes a finished task and the worker's time that it took. Only this clears a straggler, and a
   * tiny task does not.
   */
  void finished(TaskState task, double nanos) {
    task.stage.costTimed += task.cost;
    task.stage.threadNanos += nanos * worker.threads;
    double kept = Math.exp(-nanos / MEMORY_NANOS);
    spent = spent * kept + nanos * worker.threads;
    usual = usual * kept + usualNanos(task);
    evidence = straggles ? evidence + usualNanos(task) : 0;
    straggles = isSlow(spent, usual) || (straggles && evidence < LEAST_DELAY_NANOS);
  }

  /** Judges the worker as if its running tasks ended now, as a straggler may never finish one. */
  void review(long now) {
    int running = Math.min(worker.threads, worker.held.size());
    double expected = usual;
    for (int i = 0; i < running; i++) {
      expected += usualNanos(worker.held.get(i).task);
    }
    long knownAt = now < worker.quietUntil ? worker.heardAt : now;
    straggles |= isSlow(spent + (double) (knownAt - worker.markedAt) * running, expected);
  }

  private static double usualNanos(TaskState task) {
    StageState stage = task.stage;
    return stage.costTimed == 0
        ? Double.POSITIVE_INFINITY
        : task.cost * stage.threadNanos / stage.costTimed;
  }

  private boolean isSlow(double nanos, double expected) {
    return nanos > TIMES_SLOWER * expected && nanos - expected > LEAST_DELAY_NANOS * worker.threads;
  }
}
