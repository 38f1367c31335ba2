package org.evenmatch.match;

import java.util.List;
import java.util.function.UnaryOperator;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.frequency.FrequencyStages;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * A full job, from its snapshot to its commit.
 *
 * @param sampled turns the big keys that the sample found into those that the job starts with
 * @param reason why it is no {@link IncrementalFlow}
 */
public record MatchFlow(
    String yaml, JobSpec job, Snapshot snapshot, UnaryOperator<List<Key>> sampled, String reason)
    implements Flow {

  public MatchFlow(String yaml, JobSpec job, Snapshot snapshot, UnaryOperator<List<Key>> sampled) {
    this(yaml, job, snapshot, sampled, Origin.NO_PARENT);
  }

  public MatchFlow(String yaml, JobSpec job, Snapshot snapshot) {
    this(yaml, job, snapshot, UnaryOperator.identity());
  }

  public MatchFlow(String yaml, Snapshot snapshot) {
    this(yaml, JobFile.parse(yaml), snapshot);
  }

  public MatchFlow because(String other) {
    return new MatchFlow(yaml, job, snapshot, sampled, other);
  }

  @Override
  public Commit run(FlowContext flow) {
    return runCounted(flow, count(flow));
  }

  @Nullable FileRef count(FlowContext flow) {
    return FrequencyStages.run(flow, "analysis", yaml, job, snapshot);
  }

  /** What follows {@link #count}. */
  Commit runCounted(FlowContext flow, @Nullable FileRef commonValues) {
    MatchPass pass = MatchPass.full(flow, yaml, job, snapshot, sampled);
    return MatchResult.commit(
        flow,
        pass,
        pass.analysis().save(flow.sink()),
        commonValues,
        Origin.full(reason),
        ChangedVersions.NONE);
  }
}
