package org.evenmatch.execution.coordinator;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.task.RunEvent;
import org.evenmatch.task.StageProgress;
import org.evenmatch.task.WorkerFigures;
import org.jspecify.annotations.Nullable;

/**
 * A run with its figures.
 *
 * @param waitingFor what holds it up, with the numbers, or null
 * @param phase the phase that it has reached, or empty
 * @param seconds from submission until its end, or until now
 * @param phaseSeconds in order. The last phase of a committed run is {@code commit}.
 * @param stages progress, only while it runs
 * @param workers by name, idle ones too
 */
public record RunStatus(
    RunInfo run,
    @Nullable String waitingFor,
    String phase,
    double seconds,
    Map<String, Double> phaseSeconds,
    List<StageProgress> stages,
    List<WorkerFigures> workers,
    List<RunEvent> timeline) {

  static RunStatus of(RunInfo run, RunProgress progress, long now, List<String> idle) {
    long end = run.state().ended() ? run.endedAt() : now;
    List<RunEvent> events = progress.figures().events();
    return new RunStatus(
        run,
        progress.waitingFor(),
        RunEvent.lastPhase(events),
        RunEvent.seconds(run.submittedAt(), end),
        RunEvent.phaseSeconds(events, end),
        progress.stages(),
        byName(progress.figures().tallies(), idle),
        events);
  }

  private static List<WorkerFigures> byName(List<WorkerCounters> tallies, List<String> idle) {
    Map<String, WorkerFigures> workers = new TreeMap<>();
    for (WorkerCounters tally : tallies) {
      workers.merge(
          tally.name(),
          new WorkerFigures(
              tally.name(),
              tally.comparisons(),
              tally.busyNanos() / 1e9,
              tally.bytesSent(),
              tally.peers()),
          (a, b) ->
              new WorkerFigures(
                  a.name(),
                  a.comparisons() + b.comparisons(),
                  a.busySeconds() + b.busySeconds(),
                  a.bytesSent() + b.bytesSent(),
                  WorkerCounters.most(a.peers(), b.peers())));
    }
    idle.forEach(name -> workers.putIfAbsent(name, new WorkerFigures(name, 0, 0, 0, 0)));
    return List.copyOf(workers.values());
  }
}
