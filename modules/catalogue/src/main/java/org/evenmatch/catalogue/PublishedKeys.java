package org.evenmatch.catalogue;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.KeyHash;
import org.evenmatch.job.Revisions;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.StoredAnalysis;
import org.evenmatch.match.StoredResult;
import org.jspecify.annotations.Nullable;

/**
 * Where a published job's key hashes are, and how they were made.
 *
 * @param analysis the job's {@link StoredAnalysis}, which is kept without the files that it lists
 * @param complete whether every live row of a hashed segment has hashes. A job that found no change
 *     keeps its parent's, although an undo may have revived equal rows that those lack.
 * @param commonValues the table by which the job scored, if a level has {@code rarer_than}
 */
public record PublishedKeys(
    FileRef analysis,
    KeyHash keyHash,
    Revisions revisions,
    boolean complete,
    @Nullable FileRef commonValues) {
  /** Null if the job stored no key hashes. */
  public static @Nullable PublishedKeys of(StoredResult job) {
    MatchResult.Analysis analysis = job.result().analysis();
    return analysis == null
        ? null
        : new PublishedKeys(
            analysis.file(),
            job.spec().keyHash(),
            job.manifest().revisions(),
            !Objects.equals(job.result().origin().changedRecords(), 0L),
            analysis.commonValues());
  }

  /** The job's files that a publication must keep. */
  public List<FileRef> files() {
    return commonValues == null ? List.of(analysis) : List.of(analysis, commonValues);
  }

  /** Empty if this release would give the job's records other keys. */
  public Optional<StoredAnalysis> read(FileSource files, JobSpec job) {
    return keyHash == job.keyHash() && revisions.reproduce(job)
        ? StoredAnalysis.read(files, analysis)
        : Optional.empty();
  }
}
