package org.evenmatch.catalogue.search;

import java.util.List;
import org.evenmatch.base.ValueCache;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.PublishedKeys;
import org.evenmatch.catalogue.index.SearchIndex;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.jspecify.annotations.Nullable;

/** The rules of a published job, and the files of the index of its records' words. */
public record PublishedRules(
    String jobFile, JobSpec job, FileSource files, List<FileRef> indexFiles) {
  public static PublishedRules read(
      FileSource files, PublishedEntities published, @Nullable PublishedKeys keys) {
    String jobFile = published.jobFile();
    JobSpec job = JobFile.parse(jobFile).counted(files, keys == null ? null : keys.commonValues());
    return new PublishedRules(jobFile, job, files, published.index());
  }

  /** It names every segment, so only a search of words opens it, once for many publications. */
  public SearchIndex index(ValueCache cache) {
    return cache.get(
        indexFiles.getFirst().name(),
        SearchIndex.class,
        () -> SearchIndex.read(files, indexFiles),
        SearchIndex::heapBytes);
  }
}
