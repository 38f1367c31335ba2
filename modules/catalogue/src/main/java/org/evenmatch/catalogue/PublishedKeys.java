package org.evenmatch.catalogue;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;
import java.util.Optional;
import org.evenmatch.base.ValueCache;
import org.evenmatch.files.DamagedFile;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.KeyHash;
import org.evenmatch.job.Revisions;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.StoredAnalysis;
import org.evenmatch.match.StoredResult;
import org.jspecify.annotations.Nullable;

/**
 * Where a published job's tables and big blocks are listed, and how their keys were made.
 *
 * @param analysis the job's {@link StoredAnalysis}, or null if it is no longer kept
 * @param commonValues the table by which the job scored, if a level has {@code rarer_than}
 */
@JsonIgnoreProperties("complete") // Formats 6 and 7 stored it.
public record PublishedKeys(
    @Nullable FileRef analysis,
    KeyHash keyHash,
    Revisions revisions,
    @Nullable FileRef commonValues) {
  /** Null if the job stored no analysis. */
  public static @Nullable PublishedKeys of(StoredResult job) {
    return of(job.result(), job.spec(), job.manifest().revisions());
  }

  public static @Nullable PublishedKeys of(MatchResult result, JobSpec job, Revisions revisions) {
    MatchResult.Analysis analysis = result.analysis();
    return analysis == null
        ? null
        : new PublishedKeys(analysis.file(), job.keyHash(), revisions, analysis.commonValues());
  }

  /** For an edition whose records differ from the job's, but have the same rules. */
  public PublishedKeys withoutTables(@Nullable FileRef itsCommonValues) {
    return new PublishedKeys(null, keyHash, revisions, itsCommonValues);
  }

  /** Empty without tables, or if this release would give the job's records other keys. */
  public Optional<StoredAnalysis> read(FileSource files, ValueCache cache, JobSpec job) {
    return keyHash == job.keyHash() && revisions.reproduce(job)
        ? withTables(files, cache)
        : Optional.empty();
  }

  /** What a publication must keep of its job. */
  public List<FileRef> files(FileSource files) {
    FileRef stored = analysis;
    return FileRefs.in(
        this,
        stored == null
            ? null
            : withTables(files, ValueCache.NONE).map(_ -> StoredAnalysis.filesOf(files, stored)));
  }

  private Optional<StoredAnalysis> withTables(FileSource files, ValueCache cache) {
    try {
      return analysis == null
          ? Optional.empty()
          : StoredAnalysis.read(files, cache, analysis).filter(stored -> stored.tables() != null);
    } catch (DamagedFile _) {
      // The records tell all that it would.
      return Optional.empty();
    }
  }
}
