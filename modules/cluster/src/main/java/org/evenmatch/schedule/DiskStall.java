package org.evenmatch.schedule;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.AcceptedAttempt;
import org.jspecify.annotations.Nullable;

/** Fails a run once full disks have long refused its files, while none of its tasks succeeded. */
final class DiskStall {
  /** Longer than a large cluster takes to delete what was dropped. */
  static final Duration LIMIT = Duration.ofSeconds(60);

  /** The most that counts between two refusals, as the run may have waited for something else. */
  private static final Duration LONGEST_GAP = LIMIT.dividedBy(4);

  private final Scheduler scheduler;
  private final RunSchedule run;
  private final Map<WorkerState, Long> refusedAt = new HashMap<>();

  /** The runs that were active when the stall began. Later ones cannot prolong it. */
  private List<RunKey> rivals = List.of();

  private long lastRefusal;
  private long stalledNanos;
  private boolean mayRecover;

  DiskStall(Scheduler scheduler, RunSchedule run) {
    this.scheduler = scheduler;
    this.run = run;
  }

  void end() {
    rivals = List.of();
    refusedAt.clear();
  }

  void progressed(RunKey other) {
    mayRecover |= rivals.contains(other);
  }

  /** Notes a refusal, of a worker's task or of the leader. */
  void refused(@Nullable WorkerState worker, String refusal, long now) {
    if (rivals.isEmpty()) {
      rivals = scheduler.runs().stream().map(RunSchedule::key).toList();
      mayRecover = true;
    }
    if (worker != null) {
      refusedAt.put(worker, now);
    }
    stalledNanos =
        mayRecover ? 0 : stalledNanos + Math.min(now - lastRefusal, LONGEST_GAP.toNanos());
    lastRefusal = now;
    mayRecover = false;
    if (stalledNanos >= LIMIT.toNanos()
        && scheduler.workers.all().stream().noneMatch(other -> maySucceed(other, now))) {
      run.fail(Failure.Kind.DISK_FULL, verdict(refusal));
    }
  }

  /** Whether a worker has attempts of the run, and has met no full disk lately. */
  private boolean maySucceed(WorkerState worker, long now) {
    Long last = refusedAt.get(worker);
    return worker.held.stream().anyMatch(attempt -> attempt.run.equals(run))
        && (last == null || now - last > LIMIT.toNanos() / 2);
  }

  private String verdict(String refusal) {
    List<TaskState> tasks = run.tasks();
    List<AcceptedAttempt> done =
        tasks.stream().map(task -> task.result).filter(Objects::nonNull).toList();
    long bytes =
        done.stream()
            .flatMap(attempt -> attempt.files().stream())
            .mapToLong(file -> (long) file.size() * file.holders().size())
            .sum();
    return ("it does not fit on the disks. With %,d of %,d planned tasks done it had stored %,d bytes, and found no more room for %d s; %s."
            + " Its space is freed. Drop jobs or data sets, add disks, or use narrower blocking rules")
        .formatted(done.size(), tasks.size(), bytes, LIMIT.toSeconds(), refusal);
  }
}
