package org.evenmatch.match;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.analysis.Key;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * What both passes have made of a whole snapshot, or of its changes.
 *
 * @param gone the pairs with a version that went, which no file holds
 * @param heavyCopies as delivered to the workers whose attempts were accepted
 */
public record MatchPass(
    Manifest manifest,
    Histogram gone,
    long heavyCopies,
    AnalysisReport findings,
    StoredAnalysis analysis) {
  /**
   * Scores all pairs of a snapshot.
   *
   * @param sampled turns the big keys that the sample found into those that the job starts with
   */
  public static MatchPass full(
      FlowContext flow,
      String yaml,
      JobSpec job,
      Snapshot snapshot,
      UnaryOperator<List<Key>> sampled) {
    return full(flow, yaml, job, snapshot, sampled, PassInput.Purpose.JOB);
  }

  static MatchPass full(
      FlowContext flow,
      String yaml,
      JobSpec job,
      Snapshot snapshot,
      UnaryOperator<List<Key>> sampled,
      PassInput.Purpose purpose) {
    return run(
        flow,
        job,
        PassInput.whole(flow, yaml, job, snapshot, sampled, purpose),
        plan -> new AnalysisReportBuilder(plan, snapshot).build(),
        StoredAnalysis::of);
  }

  /** {@code findings} counts the pairs that went as if they had come, since tiles are still out. */
  static MatchPass run(
      FlowContext flow,
      JobSpec job,
      PassInput input,
      Function<JobPlan, AnalysisReport> findings,
      BiFunction<JobPlan, @Nullable JobTables, StoredAnalysis> analysis) {
    List<Stage<MatchSummary>> tileStages = new ArrayList<>();
    Map<Integer, Stage<MatchSummary>> earlyStages = new HashMap<>();
    JobPlan plan =
        JobPlan.run(
            flow,
            job,
            input,
            new JobPlan.Listener() {
              @Override
              public void planned(
                  AnalysisRound round,
                  PlanResources resources,
                  TilePlan tiles,
                  List<Task<MatchSummary>> light) {
                if (tileStages.isEmpty()) {
                  flow.phase("match");
                }
                // Before any tile moves, the scheduler must know that some pairs are uncounted.
                early(round, light);
                tileStages.add(
                    flow.submitFiller(round.name("tiles"), MatchSummary.class, tiles.toSubmit()));
              }

              @Override
              public void early(AnalysisRound round, List<Task<MatchSummary>> light) {
                if (!light.isEmpty()) {
                  earlyStages.put(
                      round.number(),
                      flow.submit(round.name("light-early"), MatchSummary.class, light));
                }
              }

              @Override
              public void counted(AnalysisRound round, long[] pairs) {
                Stage<MatchSummary> early = earlyStages.get(round.number());
                if (early != null) {
                  flow.counted(early, pairs);
                }
              }
            });
    Stage<MatchSummary> lightStage =
        flow.submit(
            input.isOfChanges() ? PassInput.CHANGE_PREFIX + "light" : "light",
            MatchSummary.class,
            plan.light().tasks(plan.workers()));

    TableStages tables = input.tables();
    // The tables of large records take the disk that their late entries leave.
    boolean tablesLast = plan.round().layout().keysFirst() && !input.isOfChanges();
    Supplier<JobTables> saved = tables == null || tablesLast ? null : tables.save(plan.round());
    AnalysisReport found = findings.apply(plan);
    Stage<MatchSummary> early = earlyStages.get(plan.round().number());
    List<Stage.Accepted<MatchSummary>> light =
        plan.light().merge(early == null ? List.of() : early.await(), lightStage.await());
    if (tables != null && tablesLast) {
      plan.small().releaseBlocks();
      saved = tables.save(plan.round());
    }
    StoredAnalysis stored = analysis.apply(plan, saved == null ? null : saved.get());
    plan.small().release();
    ManifestBuilder builder = new ManifestBuilder(flow.files(), plan, job);
    builder.addLight(light);
    DeliveryCounter deliveries = new DeliveryCounter(plan);
    deliveries.addLight(task -> light.get(task).worker());
    for (int round = 0; round < tileStages.size(); round++) {
      List<Stage.Accepted<MatchSummary>> tiles = tileStages.get(round).await(builder::count);
      builder.addTiles(plan.tiles().get(round), tiles);
      deliveries.addTiles(plan.tiles().get(round), task -> tiles.get(task).worker());
    }
    return new MatchPass(
        builder.build(),
        builder.gone(),
        deliveries.heavyCopies(),
        found.withPairs(found.pairs() - 2 * builder.gone().pairs()),
        stored);
  }
}
