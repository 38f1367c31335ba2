package org.evenmatch.task;

import java.util.List;

/**
 * A unit of work with what the scheduler must know of it. It starts once its inputs are accepted.
 *
 * @param worker the id of the worker that should run it; any other may, if that one is gone or slow
 * @param comparisons the pairs that it will score, or {@link #UNCOUNTED}
 * @param cost its estimated time, in nanoseconds
 * @param moveCost what it takes more on another worker, to fetch the data that its own has at hand
 */
public record Task<S>(
    Work<S> work,
    List<Input> inputs,
    String worker,
    long comparisons,
    double cost,
    double moveCost) {
  /** The task scores pairs, and {@link FlowContext#counted} will say how many. */
  public static final long UNCOUNTED = -1;

  /** A byte's way from one machine to another, on the slowest networks that were measured. */
  private static final double NANOS_PER_MOVED_BYTE = 30;

  public Task(Work<S> work, List<Input> inputs, String worker, long comparisons, double cost) {
    this(work, inputs, worker, comparisons, cost, 0);
  }

  /** The same task, if another worker would have to fetch so many bytes for it. */
  public Task<S> withLocalBytes(long bytes) {
    return new Task<>(work, inputs, worker, comparisons, cost, bytes * NANOS_PER_MOVED_BYTE);
  }
}
