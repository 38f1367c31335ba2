package org.evenmatch.catalogue.publish;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.PublishedKeys;
import org.evenmatch.catalogue.index.IndexStages;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobFile;
import org.evenmatch.match.StoredAnalysis;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Gives a job's entities their lasting ids, and commits a {@link PreparedEdition}.
 *
 * <p>The job's entities and the published records are cut by the same hash, so they are compared
 * where they lie. Only the members of entities that differ travel. They are paired, and their rows
 * go into the overlays of the published tables.
 *
 * @param issue for the new ids; higher than that of all ids that were ever published
 * @param entities the result of the job's {@code EntityFlow}
 * @param keys the job's key hashes, if it has any
 * @param previous the latest publication, if there is one
 */
public record PublishFlow(
    long issue,
    String jobFile,
    Snapshot snapshot,
    FileRef entities,
    @Nullable PublishedKeys keys,
    @Nullable Previous previous)
    implements Flow {

  /**
   * A publication's edition, with the snapshot of its job. Only the tables of ids are
   * indispensable.
   *
   * @param hasRecords whether the snapshot's files can be read. If not, every record that may have
   *     been edited counts as edited.
   * @param hasIndex the same for the search index
   * @param history the kept publications, if the edition lacks the last members of retired ids
   */
  public record Previous(
      Catalogue.Kept edition,
      Snapshot snapshot,
      boolean hasRecords,
      boolean hasIndex,
      @Nullable List<PublicationInfo> history) {
    public Previous(Catalogue.Kept edition, Snapshot snapshot) {
      this(edition, snapshot, true, true, null);
    }
  }

  @Override
  public Commit run(FlowContext flow) {
    PublishStages stages = new PublishStages(flow);
    flow.decide(SourceTally.SOURCES, String[].class, this::sources);
    EntitySet set = EntitySet.read(flow.files(), entities);
    int count = set.parts().size();
    List<EntityPart> parts =
        IntStream.range(0, count).mapToObj(part -> new EntityPart(entities, part, count)).toList();
    flow.phase("compare");
    List<FileRef> earlierIndex =
        previous == null || !previous.hasIndex
            ? List.of()
            : PublishedEntities.open(flow.files(), previous.edition()).index();
    IndexStages index = new IndexStages(flow, snapshot, keyHashes(flow.files()), earlierIndex);
    TouchedEntities touched =
        previous == null
            ? TouchedEntities.all(stages, parts, set.records())
            : TouchedEntities.since(flow, stages, parts, set.records(), issue, previous, snapshot);
    flow.phase("pair");
    List<Stage<?>> pairings =
        previous == null
            ? List.of()
            : GreedyPairing.run(stages, touched.stage(), touched.members());
    flow.phase("save");
    return new EditionStages(flow, stages, touched, set, history(flow.files()))
        .run(issue, pairings, jobFile, index, earlierIndex);
  }

  /** Null in a run of an earlier release, which leaves the last members to the next one. */
  private @Nullable List<PublicationInfo> history(FileSource files) {
    return previous == null || PublishedEntities.open(files, previous.edition).hasLastMembers()
        ? List.of()
        : previous.history;
  }

  private Map<String, FileRange> keyHashes(FileSource files) {
    return Optional.ofNullable(keys)
        .flatMap(stored -> stored.read(files, JobFile.parse(jobFile)))
        .map(StoredAnalysis::hashes)
        .orElse(Map.of());
  }

  private String[] sources() {
    return Stream.concat(Stream.of(snapshot), Stream.ofNullable(previous).map(Previous::snapshot))
        .flatMap(each -> each.batches().stream())
        .map(Batch::source)
        .filter(Objects::nonNull)
        .distinct()
        .toArray(String[]::new);
  }
}
