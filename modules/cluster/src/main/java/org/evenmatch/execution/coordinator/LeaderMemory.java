package org.evenmatch.execution.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.jspecify.annotations.Nullable;

/**
 * The leader's account of all that it holds for runs. Nothing here waits: a run that gets no room
 * asks again. See journal/one-budget-on-the-leader.md.
 *
 * <p>Large plans share a quarter of the heap, oldest first. One run at a time may overdraw that,
 * once no other holder is at work, so runs that each hold some cannot wait for each other. Small
 * plans have room of their own, and so never wait for a large one.
 */
final class LeaderMemory implements AutoCloseable {
  /** What every run has from its beginning. It covers a job file and a plan of this size. */
  static final long RUN_BYTES = 1 << 20;

  /** A small plan takes no more of the free room than this part, so a smaller one still fits. */
  private static final int SMALL_SHARE = 4;

  private static final class Plan {
    long bytes;
    boolean large;
    boolean inLine;
  }

  private final long runLimit;
  private final long smallLimit;
  private final long largeLimit;
  private final MemoryBudget.Reservation reservation;
  private final Map<String, Long> begun = new HashMap<>();
  private final Map<String, Plan> plans = new HashMap<>();
  private @Nullable String overdrawn;
  private boolean closed;

  LeaderMemory(MemoryBudget budget, long heap) {
    runLimit = budget.quota(MemoryUse.RUN).limit();
    smallLimit = heap / 16;
    largeLimit = heap / 4;
    reservation = budget.open(MemoryUse.RUN);
  }

  /** Whether a run may begin, which then holds so many bytes until it {@linkplain #end ends}. */
  synchronized boolean begin(String id, long bytes, boolean anyway) {
    // In a small heap, the few runs with large plans would otherwise keep all others from
    // beginning.
    long giants = plans.values().stream().filter(it -> it.large || it.inLine).count();
    if (!anyway && begunBytes() - giants * RUN_BYTES + bytes > runLimit) {
      return false;
    }
    begun.put(id, bytes);
    reserve();
    return true;
  }

  synchronized void end(String id) {
    begun.remove(id);
    reserve();
  }

  /** Whether a run's plan may grow to so many bytes now. If not, the run is in line. */
  synchronized boolean tryPlan(String id, long bytes, AdmissionControl admission) {
    Plan plan = plans.computeIfAbsent(id, _ -> new Plan());
    // A run that must wait for its turn would hold what the runs before it need.
    boolean admitted = plan.large || admission.mayBeLong(id);
    boolean first = plan.large || (admitted && isFirstInLine(id, admission.unfinished()));
    if (id.equals(overdrawn) || (first && ofOthers(plan, it -> it.large) + bytes <= largeLimit)) {
      plan.large = true;
    } else if (bytes <= (smallLimit - ofOthers(plan, it -> !it.large)) / SMALL_SHARE) {
      plan.large = false;
    } else if (first && overdrawn == null && ofOthers(plan, it -> it.large && !it.inLine) == 0) {
      overdrawn = id;
      plan.large = true;
    } else {
      plan.inLine = admitted;
      return false;
    }
    plan.bytes = bytes;
    plan.inLine = false;
    reserve();
    return true;
  }

  /** Whether a plan of this size could never have the room of the small ones. */
  boolean isLarge(long bytes) {
    return bytes > smallLimit / SMALL_SHARE;
  }

  /** Gives back a run's plan, or its place in line. */
  synchronized void dropPlan(String id) {
    plans.remove(id);
    overdrawn = id.equals(overdrawn) ? null : overdrawn;
    reserve();
  }

  /** Tells the node's budget, whose other uses then take less. */
  synchronized void reserve() {
    if (!closed) {
      reservation.track(begunBytes() + plans.values().stream().mapToLong(it -> it.bytes).sum());
    }
  }

  /** Those that hold a large plan already go first, as their ends make room. */
  private boolean isFirstInLine(String id, List<String> oldestFirst) {
    return plans.values().stream().noneMatch(it -> it.large && it.inLine)
        && oldestFirst.stream()
            .takeWhile(other -> !other.equals(id))
            .map(plans::get)
            .noneMatch(it -> it != null && it.inLine);
  }

  private long ofOthers(Plan own, Predicate<Plan> counts) {
    return plans.values().stream()
        .filter(it -> !it.equals(own) && counts.test(it))
        .mapToLong(it -> it.bytes)
        .sum();
  }

  private long begunBytes() {
    return begun.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public synchronized void close() {
    closed = true;
    reservation.close();
  }
}
