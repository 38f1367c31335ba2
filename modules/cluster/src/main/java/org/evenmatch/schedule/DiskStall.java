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

  /** The first of them that has ended without stored files. */
  private @Nullable RunKey firstEmpty;

  private long lastRefusal;
  private long stalledNanos;
  private boolean mayRecover;

  DiskStall(Scheduler scheduler, RunSchedule run) {
    this.scheduler = scheduler;
    this.run = run;
  }

  void end() {
    rivals = List.of();
    firstEmpty = null;
    refusedAt.clear();
  }

  void progressed(RunKey other) {
    mayRecover |= rivals.contains(other);
  }

  /**
   * A run without stored files may still have held scratch space. But only one such run gets the
   * benefit of that doubt, or each would add its time to all others.
   */
  void ended(RunSchedule other) {
    if (!rivals.contains(other.key())) {
      return;
    }
    if (storedBytes(other) > 0) {
      mayRecover = true;
    } else if (firstEmpty == null || firstEmpty.equals(other.key())) {
      firstEmpty = other.key();
      mayRecover = true;
    }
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

  private static List<AcceptedAttempt> done(RunSchedule run) {
    return run.tasks().stream().map(task -> task.result).filter(Objects::nonNull).toList();
  }

  private static long storedBytes(RunSchedule run) {
    return done(run).stream()
        .flatMap(attempt -> attempt.files().stream())
        .mapToLong(file -> (long) file.size() * file.holders().size())
        .sum();
  }

  private String verdict(String refusal) {
    return ("it does not fit on the disks. With %,d of %,d planned tasks done it had stored %,d bytes, and found no more room for %d s; %s."
            + " Its space is freed. Drop jobs or data sets, add disks, or use narrower blocking rules")
        .formatted(
            done(run).size(), run.tasks().size(), storedBytes(run), LIMIT.toSeconds(), refusal);
  }
}
