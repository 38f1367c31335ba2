package org.evenmatch.catalogue.search;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.evenmatch.analysis.JobTools;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.RecordsByKey;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Waits;
import org.evenmatch.catalogue.PublishedKeys;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.match.StoredAnalysis;
import org.jspecify.annotations.Nullable;

/**
 * What {@code match} must know of a publication. None of it changes, so a node may keep it.
 *
 * @param fields those that any published record has
 * @param tables null if the job left none that this release can use
 */
public record MatchRules(
    String jobFile,
    @Nullable FileRef commonValues,
    Set<String> fields,
    LinkedSources sources,
    @Nullable RecordsByKey tables,
    Map<Key, List<SubBlock>> blocks) {
  /** The outline is any snapshot with the published fields and, if the job links them, sources. */
  public static MatchRules read(
      FileSource files,
      ValueCache cache,
      String jobFile,
      @Nullable PublishedKeys keys,
      Function<JobSpec, Snapshot> outline) {
    FileRef commonValues = keys == null ? null : keys.commonValues();
    JobSpec job = JobTools.of(jobFile, commonValues, files, cache).job();
    Future<Snapshot> asked = Parallel.start(() -> outline.apply(job));
    Optional<StoredAnalysis> analysis =
        Optional.ofNullable(keys).flatMap(stored -> stored.read(files, cache, job));
    Snapshot snapshot = Waits.result(asked);
    return new MatchRules(
        jobFile,
        commonValues,
        snapshot.fields(),
        LinkedSources.of(job, snapshot),
        analysis
            .map(StoredAnalysis::tables)
            .map(tables -> new RecordsByKey(tables, job))
            .orElse(null),
        analysis.map(StoredAnalysis::subBlocks).orElse(Map.of()));
  }

  JobTools tools(FileSource files, ValueCache cache) {
    return JobTools.of(jobFile, commonValues, files, cache);
  }
}
