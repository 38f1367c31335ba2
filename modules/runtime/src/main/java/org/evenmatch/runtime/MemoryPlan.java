package org.evenmatch.runtime;

/**
 * How a process shares out its heap. The third that is left serves the rest of it and gives the
 * collector room.
 *
 * @param tasks what all running tasks may use together
 * @param task what each may use. If that leaves too little for a task a slot, fewer run at once.
 */
public record MemoryPlan(long partitions, long cache, long tasks, long task) {
  /** What it needs before it runs any task. */
  private static final long BASE = 48 << 20;

  /** A segment with a sorter's buffers, or a scorer with a result file. */
  private static final long LEAST_TASK = 20 << 20;

  /** Until tasks have this much, they come before partitions, which can go to disk. */
  private static final long ENOUGH_FOR_TASKS = 128 << 20;

  /** The plan for a heap of {@code memory} bytes, and for up to {@code slots} tasks at once. */
  public static MemoryPlan of(long memory, int slots) {
    long heap = Math.max(memory - BASE, memory / 2);
    long tasks = Math.max(heap * 30 / 100, Math.min(heap / 2, ENOUGH_FOR_TASKS));
    long atOnce = Math.clamp((tasks + LEAST_TASK / 4) / LEAST_TASK, 1, slots);
    return new MemoryPlan(heap * 58 / 100 - tasks, heap / 10, tasks, tasks / atOnce);
  }
}
