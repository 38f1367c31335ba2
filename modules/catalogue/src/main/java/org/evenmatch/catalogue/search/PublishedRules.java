package org.evenmatch.catalogue.search;

import java.util.Collection;
import org.evenmatch.analysis.Key;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.PublishedKeys;
import org.evenmatch.catalogue.index.IndexUnit;
import org.evenmatch.catalogue.index.SearchIndex;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.StoredAnalysis;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a published job, and the index of its records.
 *
 * @param analysis null if the job left no key hashes that this release can use
 * @param complete see {@link PublishedKeys#complete}
 */
public record PublishedRules(
    String jobFile,
    JobSpec job,
    @Nullable StoredAnalysis analysis,
    boolean complete,
    SearchIndex index) {
  public static PublishedRules read(
      FileSource files, PublishedEntities published, @Nullable PublishedKeys keys) {
    String jobFile = published.jobFile();
    JobSpec job = JobFile.parse(jobFile).counted(files, keys == null ? null : keys.commonValues());
    return new PublishedRules(
        jobFile,
        job,
        keys == null ? null : keys.read(files, job).orElse(null),
        keys != null && keys.complete(),
        SearchIndex.read(files, published.index()));
  }

  /** Null also for a segment that a compaction has moved since the job. */
  @Nullable IndexUnit indexedKeysOf(Segment segment) {
    FileRange keys = analysis == null ? null : analysis.hashes().get(RowReader.nameOf(segment));
    IndexUnit unit = new IndexUnit(segment, keys);
    return keys != null && index.covers(unit) ? unit : null;
  }

  /** What stands for some keys in the stored hashes. */
  int[] hashesOf(Collection<Key> keys) {
    return analysis == null ? new int[0] : analysis.big().hashes(keys, analysis.numberedKeys());
  }
}
