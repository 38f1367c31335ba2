package org.evenmatch.entity;

import java.util.List;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * Finds a result's entities and commits them as an {@code EntitySet}: the {@code Components} of its
 * matches, of which the {@code ComponentSplitter} then splits those that break one of the job's
 * rules. Overrides may then join whole entities.
 *
 * @param commonValues the job's table of those, if a level has {@code rarer_than}
 * @param forLookUps false if only the rows and the largest entities will be read
 */
public record EntityFlow(
    Snapshot snapshot,
    Manifest manifest,
    String jobFile,
    double minScore,
    @Nullable FileRef commonValues,
    List<Decision> overrides,
    boolean forLookUps)
    implements Flow {
  /**
   * It rises whenever the same result would give other entities, or they are stored otherwise.
   * Stored ones of a lower revision are computed again.
   */
  public static final int REVISION = 4;

  public EntityFlow(
      Snapshot snapshot,
      Manifest manifest,
      String jobFile,
      double minScore,
      @Nullable FileRef commonValues,
      List<Decision> overrides) {
    this(snapshot, manifest, jobFile, minScore, commonValues, overrides, true);
  }

  /** The flow of a job that counts no values. */
  public EntityFlow(
      Snapshot snapshot,
      Manifest manifest,
      String jobFile,
      double minScore,
      List<Decision> overrides) {
    this(snapshot, manifest, jobFile, minScore, null, overrides);
  }

  /** The flow of a job without overrides. */
  public EntityFlow(Snapshot snapshot, Manifest manifest, String jobFile, double minScore) {
    this(snapshot, manifest, jobFile, minScore, List.of());
  }

  @Override
  public Commit run(FlowContext flow) {
    flow.useAllWorkers();
    JobSpec job = JobFile.parse(jobFile);
    RunJob.shareSources(flow, job, snapshot);
    RunJob.shareCommonValues(flow, commonValues);
    return new EntityStages(
            flow,
            this,
            job,
            ActiveOverrides.of(flow, snapshot, overrides),
            IncrementalEntityFlow.Limits.DEFAULT.dirty())
        .runAll()
        .commit(flow.sink());
  }

  EntityJob.Shared shared(JobSpec job) {
    return new EntityJob.Shared(jobFile, minScore, !manifest.reproducible(job));
  }
}
