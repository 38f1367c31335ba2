package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;

/** A job, from its snapshot to its commit. */
public record MatchFlow(String yaml, JobSpec job, Snapshot snapshot) implements Flow {
  public MatchFlow(String yaml, Snapshot snapshot) {
    this(yaml, JobFile.parse(yaml), snapshot);
  }

  @Override
  public Commit run(FlowContext flow) {
    JobPlan plan = new JobPlan(flow, Analysis.run(flow, yaml, job, snapshot));
    Stage<Scored> lightStage = flow.submit("light", Scored.class, plan.light().tasks());
    plan.planTiles();

    flow.phase("match");
    Stage<Scored> tileStage = flow.submit("tiles", Scored.class, plan.tileTasks());
    List<Stage.Accepted<Scored>> light = lightStage.await();
    plan.analysis().release(flow);
    ManifestBuilder builder = new ManifestBuilder(flow.files(), plan);
    builder.addLight(light);
    Findings findings = plan.findings();
    List<Stage.Accepted<Scored>> tiles = tileStage.await(builder::count);
    Manifest manifest = builder.build(tiles);
    FileRef manifestFile = manifest.save(flow.sink());
    List<FileRef> keep = new ArrayList<>(manifest.files());
    keep.add(manifestFile);
    long heavyCopies = new Deliveries(plan, task -> tiles.get(task).worker()).heavyCopies();
    return new Commit(
        new MatchResult(
            manifestFile, keep.stream().mapToLong(FileRef::size).sum(), heavyCopies, findings),
        keep);
  }
}
