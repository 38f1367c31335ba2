package org.evenmatch.catalogue.publish;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.PreparedEdition;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.index.IndexStages;
import org.evenmatch.catalogue.index.IndexUpdate;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Gives a job's entities their lasting ids, and commits a {@link PreparedEdition}.
 *
 * <p>If the job's entities descend from the published ones, they say which records were regrouped,
 * and only those are looked up. Otherwise both tables are compared, which are in the same order.
 * Only the members of entities that differ travel. They are paired, and their rows become new
 * layers of the published tables.
 *
 * @param issue for the new ids; higher than that of all ids that were ever published
 * @param entities the result of the job's {@code EntityFlow}
 * @param previous the latest publication, if there is one
 * @param oldIds a first publication may take these over, and then commits an {@link Imported}
 */
public record PublishFlow(
    long issue,
    String jobFile,
    Snapshot snapshot,
    FileRef entities,
    @Nullable Previous previous,
    FoldedLayers folds,
    @Nullable IndexUpdate indexed,
    @Nullable OldIds oldIds)
    implements Flow {
  public PublishFlow(
      long issue,
      String jobFile,
      Snapshot snapshot,
      FileRef entities,
      @Nullable Previous previous) {
    this(issue, jobFile, snapshot, entities, previous, FoldedLayers.NEVER, null, null);
  }

  /** The same flow for a catalogue whose large layers and index are updated beside it. */
  public PublishFlow following(FoldedLayers folded, @Nullable IndexUpdate index) {
    return new PublishFlow(issue, jobFile, snapshot, entities, previous, folded, index, oldIds);
  }

  public PublishFlow importing(@Nullable OldIds ids) {
    return new PublishFlow(issue, jobFile, snapshot, entities, previous, folds, indexed, ids);
  }

  /** An edition with old ids, or the reason why there is none. */
  public record Imported(@Nullable PreparedEdition edition, @Nullable String refusal) {
    public PreparedEdition orThrow() {
      if (edition == null) {
        throw Failure.badInput(refusal + ". Nothing was published");
      }
      return edition;
    }
  }

  /**
   * A publication's edition, with the snapshot of its job. Only the tables of ids are
   * indispensable.
   *
   * @param hasRecords whether the snapshot's files can be read. If not, every record that may have
   *     been edited counts as edited.
   * @param hasIndex the same for the search index
   * @param renamings those since its snapshot, in the order of time
   * @param changes those of the batches since then, if a log knows them
   * @param compared one that holds for this edition, if any
   */
  public record Previous(
      Catalogue.Kept edition,
      Snapshot snapshot,
      boolean hasRecords,
      boolean hasIndex,
      List<Renaming> renamings,
      @Nullable SnapshotChanges changes,
      @Nullable EarlyComparison compared) {
    public Previous(Catalogue.Kept edition, Snapshot snapshot, List<Renaming> renamings) {
      this(edition, snapshot, true, true, renamings, null, null);
    }

    SnapshotChanges changesUntil(Snapshot later) {
      return changes != null ? changes : SnapshotChanges.between(snapshot, later);
    }
  }

  @Override
  public boolean startsSmall() {
    return previous != null;
  }

  @Override
  public Commit run(FlowContext flow) {
    flow.phase("compare");
    EntitySet set = EntitySet.read(flow.files(), flow.kept(), entities);
    PublishedEntities earlier =
        previous == null
            ? null
            : PublishedEntities.open(flow.files(), flow.kept(), previous.edition());
    List<SortedTable> candidates =
        earlier == null
            ? null
            : set.regroupedSince(earlier.grouping())
                .or(
                    () ->
                        Optional.ofNullable(previous)
                            .map(Previous::compared)
                            .flatMap(early -> early.candidates(set)))
                .orElse(null);
    ContentChanges content =
        previous == null ? ContentChanges.NONE : ContentChanges.of(flow, previous, snapshot);
    long rows = set.records();
    if (candidates != null) {
      long ids = candidates.stream().mapToLong(SortedTable::rows).sum();
      rows = PublishStages.ROWS_PER_LOOK_UP * ids;
      PublishStages.expectLookUps(flow, TouchedEntities.keys(ids, content), set.records());
    }
    PublishStages stages = new PublishStages(flow, rows, folds);
    flow.decide(SourceTally.SOURCES, String[].class, this::sources);
    ImportStages imports = oldIds == null ? null : new ImportStages(stages, set, oldIds, issue);
    String refusal = imports == null ? null : imports.refusal().orElse(null);
    if (refusal != null) {
      return new Commit(new Imported(null, refusal), List.of());
    }
    IndexStages index =
        earlier != null && previous != null && previous.hasIndex
            ? IndexStages.after(
                flow,
                snapshot,
                new IndexStages.Earlier(
                    previous.snapshot, earlier.index(), earlier.unindexed(), indexed),
                folds.equals(FoldedLayers.NEVER) ? null : content.records())
            : IndexStages.update(flow, snapshot, List.of());
    TouchedEntities touched =
        earlier == null || previous == null
            ? imports == null ? TouchedEntities.all(stages, set) : imports.touched()
            : TouchedEntities.since(
                flow, stages, set, candidates, issue, previous, earlier, content);
    ShapeSurvey shapes = new ShapeSurvey(flow, this, earlier, touched.digests());
    flow.phase("pair");
    List<Stage<?>> pairings =
        previous == null && imports == null
            ? List.of()
            : GreedyPairing.run(stages, touched.stage(), touched.members());
    flow.phase("save");
    Commit commit =
        new EditionStages(flow, stages, touched, set, earlier, imports)
            .run(issue, pairings, jobFile, index, shapes, earlierTimes(flow.files(), earlier));
    return imports == null
        ? commit
        : new Commit(
            new Imported((PreparedEdition) commit.result(), null), commit.keep(), commit.lists());
  }

  /** Null for a first publication. */
  private @Nullable ChangeTimes earlierTimes(
      FileSource files, @Nullable PublishedEntities earlier) {
    if (previous == null || earlier == null) {
      return null;
    }
    ChangeTimes.Stored times = previous.edition.times();
    return times == null || previous.edition.isOfEarlierFormat(files)
        ? ChangeTimes.UNKNOWN
        : times
            .open(files)
            .withSources(previous.snapshot.sources(), times.time(), snapshot.sources());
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
