package org.evenmatch.match;

import java.util.List;
import java.util.Map;
import org.evenmatch.task.RunEvent;
import org.evenmatch.task.StageProgress;
import org.evenmatch.task.WorkerFigures;
import org.jspecify.annotations.Nullable;

/**
 * A job's state and figures. Those about the result are zero until the commit.
 *
 * @param progress from 0 to 1, by the planned cost of the phase's tasks
 * @param waitingFor what holds the job up, or null
 * @param parent with the next two, the result's {@link Origin}
 * @param comparisons the pairs that this job's workers have scored
 * @param workersUsed all workers for a full job, and otherwise those that scored pairs
 * @param scoreBinWidth 0, unless {@code scores} holds the lower edges of bins that are this wide
 */
public record Report(
    String job,
    String dataset,
    String state,
    @Nullable String error,
    String phase,
    double progress,
    @Nullable String waitingFor,
    long submittedAt,
    double threshold,
    @Nullable String parent,
    @Nullable Long changedRecords,
    @Nullable String fullBecause,
    long records,
    long pairs,
    long comparisons,
    long workersUsed,
    long resultBytes,
    long storedBytes,
    Seconds seconds,
    List<Score> scores,
    double scoreBinWidth,
    long heavyCopies,
    long heavyCopiesLowerBound,
    long plannedHeavyCopies,
    double plannedBalance,
    List<AnalysisReport.Field> fields,
    List<AnalysisReport.Rule> rules,
    List<String> warnings,
    List<WorkerFigures> workers,
    List<StageProgress> stages,
    List<RunEvent> timeline) {
  /** From submission on, in all and by phase. */
  public record Seconds(double total, double analysis, double plan, double match, double commit) {
    public static Seconds of(double total, Map<String, Double> phases) {
      return new Seconds(
          total,
          phases.getOrDefault("analysis", 0.0),
          phases.getOrDefault("plan", 0.0),
          phases.getOrDefault("match", 0.0),
          phases.getOrDefault("commit", 0.0));
    }
  }

  /** What only the job's runtime knows. */
  public record Run(
      String id,
      String dataset,
      String state,
      @Nullable String error,
      String phase,
      @Nullable String waitingFor,
      long submittedAt,
      Seconds seconds,
      List<WorkerFigures> workers,
      List<StageProgress> stages,
      List<RunEvent> timeline) {}

  /** The pairs that have one score, or that lie in one bin. */
  public record Score(double score, long pairs) {}

  public static Report of(Run run, @Nullable StoredResult committed, int copies) {
    AnalysisReport found = committed == null ? AnalysisReport.NONE : committed.result().findings();
    long bytes = committed == null ? 0 : committed.result().bytes();
    Origin origin = committed == null ? new Origin(null, null, null) : committed.result().origin();
    List<Score> scores =
        committed == null
            ? List.of()
            : committed.scores().entrySet().stream()
                .map(e -> new Score(e.getKey(), e.getValue()))
                .toList();
    return new Report(
        run.id(),
        run.dataset(),
        run.state(),
        run.error(),
        run.phase(),
        committed == null ? shareDone(run.stages()) : 1,
        run.waitingFor(),
        run.submittedAt(),
        committed == null ? 0 : committed.spec().threshold(),
        origin.parent(),
        origin.changedRecords(),
        origin.fullBecause(),
        found.records(),
        found.pairs(),
        run.workers().stream().mapToLong(WorkerFigures::comparisons).sum(),
        origin.parent() == null
            ? run.workers().size()
            : Math.max(
                1, run.workers().stream().filter(worker -> worker.comparisons() > 0).count()),
        bytes,
        committed == null ? 0 : committed.result().keptBytes() * copies,
        run.seconds(),
        scores,
        committed == null ? 0 : committed.binWidth(),
        committed == null ? 0 : committed.result().heavyCopies(),
        found.heavyCopiesLowerBound(),
        found.plannedHeavyCopies(),
        found.plannedBalance(),
        found.fields(),
        found.rules(),
        committed == null ? List.of() : Warnings.of(committed.spec(), found),
        run.workers(),
        run.stages(),
        run.timeline());
  }

  /**
   * The share of the phase's known work that is done. Costs are estimates, so while pairs are
   * scored it never runs ahead of their share.
   */
  public static double shareDone(List<StageProgress> stages) {
    List<StageProgress> scoring = stages.stream().filter(stage -> stage.comparisons() > 0).toList();
    if (scoring.isEmpty()) {
      return stages.isEmpty() ? 0 : shareOfCost(List.of(stages.getLast()));
    }
    double pairs = scoring.stream().mapToLong(StageProgress::comparisons).sum();
    return Math.min(
        shareOfCost(scoring),
        scoring.stream().mapToLong(StageProgress::comparisonsDone).sum() / pairs);
  }

  private static double shareOfCost(List<StageProgress> stages) {
    double cost = stages.stream().mapToDouble(StageProgress::cost).sum();
    return cost == 0 ? 0 : stages.stream().mapToDouble(StageProgress::costDone).sum() / cost;
  }
}
