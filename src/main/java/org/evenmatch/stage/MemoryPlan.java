package org.evenmatch.stage;

import org.evenmatch.metadata.Member;
import org.evenmatch.schedule.Scheduler;

/**
 * How a node shares out its heap. The third that is left serves the rest of the node and gives the
 * collector room.
 *
 * @param task what each running task may use
 */
record MemoryPlan(long partitions, long cache, long task) {
  /** What a node needs before it runs any task. */
  private static final long BASE = 48 << 20;

  static MemoryPlan of(Member member) {
    long heap = Math.max(member.memory() - BASE, member.memory() / 2);
    return new MemoryPlan(
        heap * 28 / 100, heap / 10, heap * 30 / 100 / Scheduler.slots(member.threads()));
  }
}
