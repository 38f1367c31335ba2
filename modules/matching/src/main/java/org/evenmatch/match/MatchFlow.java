package org.evenmatch.match;

import java.util.List;
import java.util.function.UnaryOperator;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.frequency.FrequencyStages;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobInputs;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.layer.FileLists;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * A full job, from its snapshot to its commit.
 *
 * @param sampled turns the big keys that the sample found into those that the job starts with
 * @param reason why it is no {@link IncrementalFlow}
 * @param keepsTables false if no job will build on it, and nobody will publish it
 */
public record MatchFlow(
    String yaml,
    JobSpec job,
    Snapshot snapshot,
    UnaryOperator<List<Key>> sampled,
    String reason,
    boolean keepsTables)
    implements Flow {

  public MatchFlow(String yaml, JobSpec job, Snapshot snapshot, UnaryOperator<List<Key>> sampled) {
    this(yaml, job, snapshot, sampled, Origin.NO_PARENT, true);
  }

  public MatchFlow(String yaml, JobSpec job, Snapshot snapshot) {
    this(yaml, job, snapshot, UnaryOperator.identity());
  }

  public MatchFlow(String yaml, Snapshot snapshot) {
    this(yaml, JobFile.parse(yaml), snapshot);
  }

  public MatchFlow because(String other) {
    return new MatchFlow(yaml, job, snapshot, sampled, other, keepsTables);
  }

  public MatchFlow withoutTables() {
    return new MatchFlow(yaml, job, snapshot, sampled, reason, false);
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
    flow.useAllWorkers();
    MatchPass pass =
        MatchPass.full(
            flow,
            yaml,
            job,
            snapshot,
            sampled,
            keepsTables ? PassInput.Purpose.JOB : PassInput.Purpose.LAST_JOB);
    FileLists lists = new FileLists();
    FileRef manifest = lists.add(pass.manifest().save(flow.sink()), pass.manifest());
    FileRef analysis = lists.add(pass.analysis().save(flow.sink()), pass.analysis());
    List<FileRef> ofResult = FileRefs.in(manifest, pass.manifest());
    long bytes = FileRefs.bytesIn(ofResult);
    long others = FileRefs.bytesIn(ofResult, analysis, pass.analysis(), commonValues) - bytes;
    return lists.commit(
        new MatchResult(
            manifest,
            bytes,
            pass.heavyCopies(),
            pass.findings().storing(bytes),
            new MatchResult.Analysis(analysis, null, commonValues, others, Upkeep.NONE),
            Origin.full(reason),
            JobInputs.of(job)));
  }
}
