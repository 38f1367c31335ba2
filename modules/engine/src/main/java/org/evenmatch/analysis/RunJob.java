package org.evenmatch.analysis;

import org.evenmatch.dataset.Snapshot;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.TaskContext;

/** The job file of a run, as its tasks get it. */
public final class RunJob {
  private static final String DECISION = "job";
  private static final String SOURCES = "linked-sources";

  private RunJob() {}

  /** Makes the job file known to the run's tasks. */
  public static void share(FlowContext flow, String yaml) {
    flow.decide(DECISION, String.class, () -> yaml);
  }

  /** Makes the sources of the records that the run reads known to its tasks, if they need them. */
  public static void shareSources(FlowContext flow, JobSpec job, Snapshot... snapshots) {
    if (job.acrossSources()) {
      flow.decide(SOURCES, LinkedSources.class, () -> LinkedSources.of(job, snapshots));
    }
  }

  public static LinkedSources sources(TaskContext context) {
    return sources(context, of(context));
  }

  /** The same in a run that shares its job in another way. */
  public static LinkedSources sources(TaskContext context, JobSpec job) {
    return job.acrossSources()
        ? context.cached(
            SOURCES,
            LinkedSources.class,
            () -> context.decision(SOURCES, LinkedSources.class),
            _ -> 0)
        : LinkedSources.NONE;
  }

  /** The job counts for no bytes in the cache, so that sub-blocks do not push it out. */
  public static JobSpec of(TaskContext context) {
    String yaml = context.decision(DECISION, String.class);
    return context.cached(DECISION, JobSpec.class, () -> JobFile.parse(yaml), _ -> 0);
  }
}
