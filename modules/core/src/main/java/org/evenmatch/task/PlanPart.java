package org.evenmatch.task;

import org.evenmatch.base.Failure;

/** What a flow plans in numbers that grow with its data, and the heap that each one takes. */
public enum PlanPart {
  /** A tile is in the plan, in its task and in the manifest. */
  TILES("its largest blocks need %,d tiles", 128, 1.0 / 2),

  /** A task has its work, its place in the schedule and its result. Tiles leave room for tasks. */
  TASKS("one of its stages needs %,d tasks", 1024, 2.0 / 3);

  private final String need;
  private final int bytesEach;
  private final double shareOfHeap;

  PlanPart(String need, int bytesEach, double shareOfHeap) {
    this.need = need;
    this.bytesEach = bytesEach;
    this.shareOfHeap = shareOfHeap;
  }

  public long bytes(long count) {
    return count * bytesEach;
  }

  /** Whether more of this part may bring a plan to so many bytes in all. */
  public boolean fits(long planBytes, long heap) {
    return planBytes <= shareOfHeap * heap;
  }

  /** Refuses so many more, unless the plan with them {@link #fits}. */
  public void require(long count, long planBytes, long heap) {
    if (!fits(planBytes, heap)) {
      throw Failure.badInput(
          (need
                  + ", too many to plan in a heap of %,d MiB: give the nodes more with --memory or"
                  + " fewer --threads, or use fewer fields or a narrower blocking rule")
              .formatted(count, heap >> 20));
    }
  }
}
