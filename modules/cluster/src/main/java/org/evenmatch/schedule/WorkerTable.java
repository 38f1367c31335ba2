package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The cluster's members, and which of them can take tasks. */
final class WorkerTable {
  private static final long UNRESPONSIVE_NANOS = 30_000_000_000L;

  /** How long the last few workers may take to report to a new leader, after all others have. */
  private static final long ROLL_CALL_NANOS = 1_000_000_000;

  private static final long OVERDUE_NANOS = 300_000_000;
  private static final long OVERDUE_NANOS_PER_WORKER = 3_000_000;

  /** Than two thirds of the workers have lately been. */
  private static final int TIMES_LATER = 2;

  private static final int FEW_WORKERS = 2;
  private static final double FEW_SHARE = 0.02;

  private final Scheduler scheduler;
  private final Map<String, WorkerState> byId = new LinkedHashMap<>();
  private final ThroughputEstimator throughput = new ThroughputEstimator();
  private int usable;
  private int nextNumber;
  private long tickedAt;
  private long resumedAt;

  /** When a worker's first message last came. */
  private long arrivedAt;

  WorkerTable(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** In the order of their numbers. */
  Collection<WorkerState> all() {
    return byId.values();
  }

  @Nullable WorkerState find(String id) {
    return byId.get(id);
  }

  WorkerState get(String id) {
    return Objects.requireNonNull(byId.get(id));
  }

  /** How many take tasks. */
  int usable() {
    return usable;
  }

  void setNodes(List<Scheduler.Node> nodes, long now) {
    Set<String> listed = new HashSet<>();
    for (Scheduler.Node node : nodes) {
      listed.add(node.id());
      WorkerState worker = byId.computeIfAbsent(node.id(), this::add);
      worker.name = node.name();
      worker.threads = node.threads();
      worker.heap = node.heap();
      boolean spareAils = worker.spare && !worker.unreliable && node.unreliable();
      worker.unreliable = node.unreliable();
      change(worker, node.boot(), node.up(), node.computes(), node.spare(), now);
      if (spareAils) {
        scheduler.workerChanged(worker, false);
      }
    }
    for (WorkerState worker : List.copyOf(all())) {
      if (!listed.contains(worker.id)) {
        change(worker, worker.boot, false, false, false, now);
        byId.remove(worker.id);
      }
    }
  }

  void heard(WorkerState worker, long sequence, long now) {
    arrivedAt = worker.sequence == 0 ? now : arrivedAt;
    worker.sequence = sequence;
    worker.heard(now);
    setUnresponsive(worker, false);
  }

  /**
   * Stops relying on silent workers. Those that were probably lost with the last leader go seconds
   * before they count as down, unless many are missing: then this leader is what is slow. One that
   * reports after all gets its place back.
   */
  void noticeSilence(long now) {
    noticeOverdue(now);
    List<WorkerState> missing = new ArrayList<>();
    for (WorkerState worker : all()) {
      if (worker.up && now - worker.heardAt > UNRESPONSIVE_NANOS) {
        setUnresponsive(worker, true);
      } else if (worker.usable() && worker.sequence == 0) {
        missing.add(worker);
      } else if (worker.hangs(now)) {
        scheduler.workerChanged(worker, true);
      }
    }
    if (missing.size() < usable
        && missing.size() <= Math.max(FEW_WORKERS, usable * FEW_SHARE)
        && now - arrivedAt > ROLL_CALL_NANOS) {
      missing.stream()
          .filter(worker -> now - worker.heardAt > ROLL_CALL_NANOS)
          .forEach(worker -> setUnresponsive(worker, true));
    }
  }

  /**
   * A stage that reads from every worker waits for each one that has vanished, so the partitions of
   * an unreliable one are made again as soon as its message is far later than is usual. A mistake
   * costs only that work, and makes the next one less likely.
   */
  private void noticeOverdue(long now) {
    long least = Math.max(OVERDUE_NANOS, usable * OVERDUE_NANOS_PER_WORKER);
    List<WorkerState> late =
        all().stream()
            .filter(worker -> worker.up && worker.unreliable && !worker.unresponsive)
            .filter(
                worker -> worker.overdue(now) > Math.max((double) least, 2 * worker.pastDelay(now)))
            .toList();
    // After a pause of the leader's own, the messages are still unread.
    boolean paused = now - tickedAt > least;
    resumedAt = paused ? now : resumedAt;
    tickedAt = now;
    if (late.isEmpty() || now - resumedAt < least) {
      return;
    }
    double[] delays =
        all().stream()
            .filter(worker -> worker.up && !worker.unresponsive)
            .mapToDouble(worker -> Math.max(worker.overdue(now), worker.pastDelay(now)))
            .sorted()
            .toArray();
    double usual = delays[(delays.length - 1) * 2 / 3];
    late.stream()
        .filter(worker -> worker.overdue(now) > TIMES_LATER * usual)
        .forEach(worker -> setUnresponsive(worker, true));
  }

  private WorkerState add(String id) {
    return new WorkerState(id, nextNumber++, throughput);
  }

  private void change(
      WorkerState worker, String boot, boolean up, boolean computes, boolean spare, long now) {
    boolean restarted = !worker.boot.equals(boot);
    if (!restarted && worker.up == up && worker.computes == computes && worker.spare == spare) {
      return;
    }
    boolean gone = worker.up && (restarted || !up);
    if (gone) {
      scheduler.runs().forEach(run -> run.lost(worker, up ? "has restarted" : "is down"));
    }
    usable -= worker.usable() ? 1 : 0;
    if (restarted || !worker.up) {
      worker.sequence = 0;
      worker.heardAt = now;
      worker.quietUntil = now;
      worker.awaited = false;
      worker.unresponsive = false;
    }
    worker.boot = boot;
    worker.up = up;
    worker.computes = computes;
    worker.spare = spare;
    usable += worker.usable() ? 1 : 0;
    scheduler.workerChanged(worker, gone);
  }

  private void setUnresponsive(WorkerState worker, boolean unresponsive) {
    if (worker.unresponsive != unresponsive) {
      usable -= worker.usable() ? 1 : 0;
      worker.unresponsive = unresponsive;
      usable += worker.usable() ? 1 : 0;
      scheduler.workerChanged(worker, unresponsive);
    }
  }
}
