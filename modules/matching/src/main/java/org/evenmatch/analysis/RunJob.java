package org.evenmatch.analysis;

import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.CommonValues;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** The job file of a run, as its tasks get it. */
public final class RunJob {
  private static final String DECISION = "job";
  private static final String SOURCES = "linked-sources";
  private static final String COMMON = "common-values";
  private static final String PARENTS_COMMON = "parent-common-values";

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
    return sources(context, uncounted(context));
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

  /** Makes the common values of the run's snapshot known to its tasks, if the job has any. */
  public static void shareCommonValues(FlowContext flow, @Nullable FileRef table) {
    shareTable(flow, COMMON, table);
  }

  /** The same for the job that the run builds on. */
  public static void shareParentsCommonValues(FlowContext flow, @Nullable FileRef table) {
    shareTable(flow, PARENTS_COMMON, table);
  }

  private static void shareTable(FlowContext flow, String name, @Nullable FileRef table) {
    if (table != null) {
      flow.decide(name, FileRef.class, () -> table);
    }
  }

  public static JobSpec of(TaskContext context) {
    return counted(context, uncounted(context));
  }

  /** The job as it prepared the records of the parent's snapshot. */
  public static JobSpec ofParent(TaskContext context) {
    return counted(context, uncounted(context), PARENTS_COMMON);
  }

  /** Adds the common values in a run that shares its job in another way. */
  public static JobSpec counted(TaskContext context, JobSpec job) {
    return counted(context, job, COMMON);
  }

  private static JobSpec counted(TaskContext context, JobSpec job, String name) {
    if (!job.countsValues()) {
      return job;
    }
    FileRef table = context.decision(name, FileRef.class);
    return job.counted(
        context.cached(
            table.name(),
            CommonValues.class,
            () -> CommonValues.read(context.files(), table),
            CommonValues::heapBytes));
  }

  /** The job counts for no bytes in the cache, so that sub-blocks do not push it out. */
  public static JobSpec uncounted(TaskContext context) {
    return tools(context).job();
  }

  /** They cannot prepare records for a job that counts values. */
  static JobTools tools(TaskContext context) {
    String yaml = context.decision(DECISION, String.class);
    return context.cached(
        DECISION,
        JobTools.class,
        () -> JobTools.of(yaml, null, context.files(), context.kept()),
        _ -> 0);
  }
}
