package org.evenmatch.match;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.evenmatch.analysis.Key;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * A job, from its snapshot to its commit.
 *
 * @param sampled turns the big keys that the sample found into those that the job starts with
 */
public record MatchFlow(
    String yaml, JobSpec job, Snapshot snapshot, UnaryOperator<List<Key>> sampled) implements Flow {
  public MatchFlow(String yaml, JobSpec job, Snapshot snapshot) {
    this(yaml, job, snapshot, UnaryOperator.identity());
  }

  public MatchFlow(String yaml, Snapshot snapshot) {
    this(yaml, JobFile.parse(yaml), snapshot);
  }

  @Override
  public Commit run(FlowContext flow) {
    List<Stage<MatchSummary>> tileStages = new ArrayList<>();
    Map<Integer, Stage<MatchSummary>> earlyStages = new HashMap<>();
    JobPlan plan =
        JobPlan.run(
            flow,
            yaml,
            job,
            snapshot,
            sampled,
            true,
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
        flow.submit("light", MatchSummary.class, plan.light().tasks(plan.workers()));
    AnalysisReport findings = new AnalysisReportBuilder(plan, snapshot).build();

    Stage<MatchSummary> early = earlyStages.get(plan.round().number());
    List<Stage.Accepted<MatchSummary>> light =
        plan.light().merge(early == null ? List.of() : early.await(), lightStage.await());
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
    Manifest manifest = builder.build();
    FileRef manifestFile = manifest.save(flow.sink());
    List<FileRef> keep = new ArrayList<>(manifest.files());
    keep.add(manifestFile);
    long bytes = keep.stream().mapToLong(FileRef::size).sum();
    return new Commit(
        new MatchResult(manifestFile, bytes, deliveries.heavyCopies(), findings.storing(bytes)),
        keep);
  }
}
