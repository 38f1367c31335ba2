package org.evenmatch.execution.coordinator;

import org.evenmatch.base.Failure;
import org.evenmatch.metadata.Member;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.PlanPart;

/** The memory of what one play of a flow has planned, reserved in the {@link LeaderMemory}. */
final class RunPlan implements AutoCloseable {
  /** Every node can plan so much, so no verdict needs to be logged. */
  private static final long FITS_ANY_HEAP = 56 << 20;

  /** The decision that tells a next leader that the run has had the memory for a large plan. */
  private static final String HAS_PLANNED = "has-planned";

  private final Coordinator leader;
  private final RunDriver driver;
  private final String id;
  private long bytes;

  RunPlan(Coordinator leader, RunDriver driver, String id) {
    this.leader = leader;
    this.driver = driver;
    this.id = id;
  }

  /** Waits for the memory of so many more, or refuses them if some leader could not hold them. */
  synchronized void add(FlowContext flow, PlanPart part, long count) {
    long total = bytes + part.bytes(count);
    if (total > FITS_ANY_HEAP && count > 0) {
      // It is logged, so that a replay refuses nothing that the run has begun to do.
      part.require(count, total, flow.decide("planning-heap", Long.class, this::smallestHeap));
    }
    if (total > LeaderMemory.RUN_BYTES && count > 0) {
      driver.patiently(() -> reserve(part, total), () -> {});
      if (leader.memory.isLarge(total)) {
        flow.decide(HAS_PLANNED, Boolean.class, () -> true);
      }
    }
    bytes = total;
  }

  private long smallestHeap() {
    long smallest = leader.leadership.read(state -> Member.smallestHeap(state.members().all()));
    return smallest > 0 ? smallest : leader.heap();
  }

  private boolean reserve(PlanPart part, long total) {
    if (total > FITS_ANY_HEAP && !part.fits(total, leader.heap())) {
      throw Failure.notNow(
          "a leader with more --memory, as its plan takes %,d MiB".formatted(total >> 20));
    }
    // The runs that were at work under the last leader get their memory back first.
    if (leader.memory.isLarge(total)
        && leader.isReplaying()
        && leader.leadership.read(state -> state.runs().get(id).decision(HAS_PLANNED).isEmpty())) {
      throw Failure.notNow(Coordinator.LACKS_MEMORY);
    }
    AdmissionControl admission = leader.admission();
    if (!leader.memory.tryPlan(id, total, admission)) {
      throw Failure.notNow(admission.mayBeLong(id) ? Coordinator.LACKS_MEMORY : admission.turn(id));
    }
    return true;
  }

  /** The next play starts from nothing. */
  @Override
  public synchronized void close() {
    bytes = 0;
    leader.memory.dropPlan(id);
  }
}
