package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.metadata.WorkerCounters;

/**
 * A worker's side of the protocol: the attempts that it holds, and their results until the leader
 * has them. Not thread-safe.
 *
 * @param <H> a handle on a running attempt
 */
public final class WorkerAttempts<H> {
  /** What the worker does on the leader's assignments. */
  public interface AttemptExecutor<H> {
    void keepRuns(List<Assignments.LiveRun> runs);

    H start(Assignments.Assignment assignment);

    void cancel(H attempt);

    WorkerReport.Step step(H attempt);

    /** A number that changes while the attempt gets further. */
    default int pulse(H attempt) {
      return 0;
    }
  }

  /** What the leader must know of an attempt to decide whether it is worth keeping. */
  private enum Phase {
    FETCHING,
    WORKING,
    ENDED
  }

  private static final class Held<H> {
    final TaskKey task;
    final H handle;
    Phase reported;

    /** The first message that reported this phase. */
    long reportedIn;

    Held(TaskKey task, H handle, Phase reported) {
      this.task = task;
      this.handle = handle;
      this.reported = reported;
    }
  }

  private final String worker;
  private final String boot;
  private final AttemptExecutor<H> executor;
  private final Map<Long, Held<H>> held = new LinkedHashMap<>();
  private final Map<Long, AttemptResult> results = new HashMap<>();
  private long sent;
  private long obeyed;

  public WorkerAttempts(String worker, String boot, AttemptExecutor<H> executor) {
    this.worker = worker;
    this.boot = boot;
    this.executor = executor;
  }

  /** Notes a result, and returns false if the attempt was cancelled. */
  public boolean finish(long attempt, AttemptResult result) {
    return held.containsKey(attempt) && results.putIfAbsent(attempt, result) == null;
  }

  /** How many unfinished attempts are of the same stage as this one. */
  public long othersOfStage(long attempt) {
    TaskKey task = Objects.requireNonNull(held.get(attempt)).task;
    return held.entrySet().stream()
        .filter(other -> !results.containsKey(other.getKey()))
        .map(other -> other.getValue().task)
        .filter(other -> other.run().equals(task.run()) && other.stage().equals(task.stage()))
        .count();
  }

  public WorkerReport report(Map<String, WorkerCounters> tallies) {
    List<WorkerReport.Report> reports = new ArrayList<>();
    sent++;
    held.forEach(
        (id, attempt) -> {
          WorkerReport.Step step = executor.step(attempt.handle);
          Phase phase = phase(id, step);
          attempt.reportedIn = phase == attempt.reported ? attempt.reportedIn : sent;
          attempt.reported = phase;
          reports.add(
              new WorkerReport.Report(
                  id, attempt.task, step, executor.pulse(attempt.handle), results.get(id)));
        });
    return new WorkerReport(worker, boot, sent, reports, tallies);
  }

  /**
   * Applies the assignments, unless later ones have come. An attempt that has got further than the
   * leader knew is not dropped yet.
   *
   * @return whether there is such an attempt, so that the leader should hear of it at once
   */
  public boolean obey(Assignments assignments) {
    if (assignments.sequence() <= obeyed) {
      return false;
    }
    obeyed = assignments.sequence();
    boolean disputed = false;
    for (Long id : List.copyOf(held.keySet())) {
      Held<H> attempt = Objects.requireNonNull(held.get(id));
      if (assignments.keep().contains(id)) {
        continue;
      }
      if (attempt.reportedIn > assignments.heard()
          || attempt.reported != phase(id, executor.step(attempt.handle))) {
        disputed = true;
      } else {
        held.remove(id);
        if (results.remove(id) == null) {
          executor.cancel(attempt.handle);
        }
      }
    }
    executor.keepRuns(assignments.runs());
    for (Assignments.Assignment next : assignments.start()) {
      Phase first = next.inputs().isEmpty() ? Phase.WORKING : Phase.FETCHING;
      held.computeIfAbsent(
          next.attempt(), _ -> new Held<>(next.task(), executor.start(next), first));
    }
    return disputed;
  }

  private Phase phase(long attempt, WorkerReport.Step step) {
    if (results.containsKey(attempt)) {
      return Phase.ENDED;
    }
    return step == WorkerReport.Step.WAITING ? Phase.FETCHING : Phase.WORKING;
  }
}
