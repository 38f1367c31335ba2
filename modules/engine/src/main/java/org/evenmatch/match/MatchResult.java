package org.evenmatch.match;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * What a job's commit publishes.
 *
 * @param bytes the size of one copy of the result's files, inherited ones too
 * @param heavyCopies as delivered to the workers whose attempts were accepted
 * @param analysis null before format 6
 */
public record MatchResult(
    FileRef manifest,
    long bytes,
    long heavyCopies,
    AnalysisReport findings,
    @Nullable Analysis analysis,
    Origin origin) {

  /**
   * The job's {@link StoredAnalysis}.
   *
   * @param changes its {@link ChangedVersions}, if it has any
   * @param commonValues its table of those, if a level has {@code rarer_than}
   * @param bytes the size of one copy of the files that only these three need
   */
  public record Analysis(
      FileRef file, @Nullable FileRef changes, @Nullable FileRef commonValues, long bytes) {}

  public MatchResult {
    origin = Objects.requireNonNullElse(origin, Origin.full("a release before 0.6.0 ran it"));
  }

  /** The job's table of common values, if it has one. */
  public @Nullable FileRef commonValues() {
    return analysis == null ? null : analysis.commonValues();
  }

  /** One copy of all files that the job keeps. */
  long keptBytes() {
    return bytes + (analysis == null ? 0 : analysis.bytes());
  }

  /** Saves the manifest of a whole result, whose analysis is saved already. */
  static Flow.Commit commit(
      FlowContext flow,
      MatchPass whole,
      FileRef analysis,
      @Nullable FileRef commonValues,
      Origin origin,
      ChangedVersions changed) {
    FileRef manifest = whole.manifest().save(flow.sink());
    Map<String, FileRef> keep = new LinkedHashMap<>();
    long bytes = add(keep, whole.manifest().files()) + add(keep, List.of(manifest));
    List<FileRef> others = new ArrayList<>(List.of(analysis));
    if (commonValues != null) {
      others.add(commonValues);
    }
    FileRef changes = changed.save(flow.sink(), others);
    long more = add(keep, whole.analysis().files()) + add(keep, others);
    return new Flow.Commit(
        new MatchResult(
            manifest,
            bytes,
            whole.heavyCopies(),
            whole.findings().storing(bytes),
            new Analysis(analysis, changes, commonValues, more),
            origin),
        List.copyOf(keep.values()));
  }

  /** Returns the size of the files that are new. */
  private static long add(Map<String, FileRef> keep, List<FileRef> files) {
    long bytes = 0;
    for (FileRef file : files) {
      bytes += keep.putIfAbsent(file.name(), file) == null ? file.size() : 0;
    }
    return bytes;
  }
}
