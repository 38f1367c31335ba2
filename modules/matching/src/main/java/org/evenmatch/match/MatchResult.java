package org.evenmatch.match;

import java.util.Objects;
import java.util.Set;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobInputs;
import org.evenmatch.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a job's commit publishes.
 *
 * @param bytes the size of one copy of the result's files, inherited ones too
 * @param heavyCopies as delivered to the workers whose attempts were accepted
 * @param analysis null before format 6
 * @param inputs null before format 8
 */
public record MatchResult(
    FileRef manifest,
    long bytes,
    long heavyCopies,
    AnalysisReport findings,
    @Nullable Analysis analysis,
    Origin origin,
    @Nullable JobInputs inputs) {

  /**
   * The job's {@link StoredAnalysis}.
   *
   * @param changes its {@link ChangedVersions}, if it has any
   * @param commonValues its table of those, if a level has {@code rarer_than}
   * @param bytes the size of one copy of the files that only these three need
   * @param upkeep null before format 8
   */
  public record Analysis(
      FileRef file,
      @Nullable FileRef changes,
      @Nullable FileRef commonValues,
      long bytes,
      @Nullable Upkeep upkeep) {}

  public MatchResult {
    origin = Objects.requireNonNullElse(origin, Origin.full("a release before 0.6.0 ran it"));
  }

  /** The job's table of common values, if it has one. */
  public @Nullable FileRef commonValues() {
    return analysis == null ? null : analysis.commonValues();
  }

  public Upkeep upkeep() {
    return analysis == null || analysis.upkeep() == null ? Upkeep.NONE : analysis.upkeep();
  }

  /** Whether a job has the same inputs as this one had, but for some. */
  public boolean differsOnlyIn(JobSpec job, Set<JobInputs.Input> handled) {
    return inputs != null && JobInputs.of(job).unhandledChanges(inputs, handled).isEmpty();
  }

  /** One copy of all files that the job keeps. */
  long keptBytes() {
    return bytes + (analysis == null ? 0 : analysis.bytes());
  }
}
