package org.evenmatch.api;

import java.util.List;
import org.evenmatch.execution.coordinator.RunStatus;
import org.evenmatch.match.Report;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.task.RunEvent;
import org.evenmatch.task.StageProgress;
import org.evenmatch.task.WorkerFigures;
import org.jspecify.annotations.Nullable;

/**
 * Where a job stands.
 *
 * @param progress the share of the current phase's known work that is done
 * @param secondsLeft an estimate, once pairs are being scored, unless that was held up
 */
record JobStatus(
    String job,
    String dataset,
    RunInfo.State state,
    @Nullable String error,
    @Nullable String waitingFor,
    String phase,
    double progress,
    long comparisonsDone,
    long comparisons,
    double seconds,
    @Nullable Double secondsLeft) {

  static JobStatus of(RunStatus status) {
    RunInfo run = status.run();
    List<StageProgress> all = status.stages();
    List<StageProgress> scoring = all.stream().filter(stage -> stage.comparisons() > 0).toList();
    boolean matching = status.phase().equals("match") && !scoring.isEmpty();
    double progress =
        switch (run.state()) {
          case COMMITTED -> 1;
          default -> Report.shareDone(all);
        };
    Double left = null;
    if (matching && progress > 0.02 && !run.state().ended() && !wasHeldUp(status)) {
      left = status.phaseSeconds().getOrDefault("match", 0.0) * (1 - progress) / progress;
    }
    long total = scoring.stream().mapToLong(StageProgress::comparisons).sum();
    long finished = scoring.stream().mapToLong(StageProgress::comparisonsDone).sum();
    // A giant block's tasks are long, and only their workers know how far they are.
    long scored = status.workers().stream().mapToLong(WorkerFigures::comparisons).sum();
    return new JobStatus(
        run.id(),
        run.dataset(),
        run.state(),
        run.error(),
        status.waitingFor(),
        status.phase(),
        progress,
        Math.max(finished, Math.min(scored, total)),
        total,
        status.seconds(),
        left);
  }

  /** Nothing tells how long the cluster was without a leader, so the phase's time gives no pace. */
  private static boolean wasHeldUp(RunStatus status) {
    return status.waitingFor() != null
        || status.timeline().reversed().stream()
            .takeWhile(event -> event.type() != RunEvent.Type.PHASE)
            .anyMatch(event -> Boolean.TRUE.equals(event.takeover()));
  }
}
