package org.evenmatch.entity;

import java.util.List;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * Finds a result's entities and commits them as an {@code EntitySet}: the {@code Components} of its
 * matches, of which the {@code ComponentSplitter} then splits those that break one of the job's
 * rules.
 *
 * @param commonValues the job's table of those, if a level has {@code rarer_than}
 */
public record EntityFlow(
    Snapshot snapshot,
    Manifest manifest,
    String jobFile,
    double minScore,
    @Nullable FileRef commonValues,
    List<Decision> overrides)
    implements Flow {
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

  /**
   * The revision of the algorithm that finds a job's entities. It rises whenever the same result
   * would give other entities, so that stored ones are computed again.
   *
   * <p>Connected components have never changed. Revision 1 of the rules split large components
   * otherwise.
   */
  public static int revision(JobSpec job) {
    return job.entities().equals(EntityRules.NONE) ? 1 : job.entities().onePerSource() ? 3 : 2;
  }

  @Override
  public Commit run(FlowContext flow) {
    JobSpec job = JobFile.parse(jobFile);
    RunJob.shareSources(flow, job, snapshot);
    RunJob.shareCommonValues(flow, commonValues);
    return new EntityStages(flow, this, job, new ActiveOverrides(flow, snapshot, overrides))
        .runAll();
  }

  EntityJob.Shared shared(JobSpec job) {
    return new EntityJob.Shared(jobFile, minScore, !manifest.reproducible(job));
  }
}
