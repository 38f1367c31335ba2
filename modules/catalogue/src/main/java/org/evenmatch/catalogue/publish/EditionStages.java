package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.CatalogueFile;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.PreparedEdition;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.index.IndexStages;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.catalogue.table.SortedTable;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/** The last stages of a {@link PublishFlow}, which assign the ids and save the tables. */
final class EditionStages {
  private final FlowContext flow;
  private final PublishStages stages;
  private final TouchedEntities touched;
  private final EntitySet set;
  private final boolean foldsRecords;
  private final boolean foldsEntities;
  private final AssignIds.Targets targets;

  /** The publications to take {@link LastMembers} from, or null if that is left for later. */
  private final @Nullable List<PublicationInfo> history;

  EditionStages(
      FlowContext flow,
      PublishStages stages,
      TouchedEntities touched,
      EntitySet set,
      @Nullable List<PublicationInfo> history) {
    this.history = history;
    this.flow = flow;
    this.stages = stages;
    this.touched = touched;
    this.set = set;
    long members = PublishStages.sum(touched.stage());
    // Records that keep their first record lose their id only to as many that were regrouped.
    long changed = Math.min(members, 2 * touched.regrouped());
    foldsRecords = TableUpdate.folds(touched.records(), changed);
    foldsEntities = TableUpdate.folds(touched.entities(), members);
    ShardRange records =
        SourceTally.PARTITION.then(
            stages.shards(
                foldsRecords
                    ? Math.max(changed, set.records())
                    : changed + touched.records().overlayRows()));
    ShardRange entities = records.then(stages.shards(Math.max(members, set.records())));
    ShardRange contents = touched.contents();
    ShardRange changes = entities.then(contents == null ? 0 : contents.count());
    targets = new AssignIds.Targets(records, entities, changes, changes.then(changes.count()));
  }

  Flow.Commit run(
      long issue,
      List<Stage<?>> pairings,
      String jobFile,
      IndexStages index,
      List<FileRef> earlierIndex) {
    Stage<Long> assigned = assign(issue, pairings);
    Supplier<CatalogueFile.Edition> edition = saveEdition(assigned, jobFile, index);
    Supplier<CatalogueFile.Changes> changes = saveChanges(assigned);
    CatalogueFile.Withdrawals withdrawals = saveWithdrawals(assigned);
    CatalogueFile.Changes changed = changes.get();
    List<FileRef> keep = new ArrayList<>();
    Function<CatalogueFile, FileRef> save =
        file -> {
          keep.addAll(file.files());
          keep.add(file.save(flow.sink()));
          return keep.getLast();
        };
    PreparedEdition prepared =
        new PreparedEdition(
            save.apply(edition.get()),
            save.apply(changed),
            save.apply(withdrawals),
            set.records(),
            set.entities(),
            changed.sources().values().stream().reduce(ChangeCounts.NONE, ChangeCounts::plus));
    // The catalogue keeps the files that the edition shares with the one before.
    keep.removeAll(Set.copyOf(touched.records().base().files()));
    keep.removeAll(Set.copyOf(touched.entities().base().files()));
    keep.removeAll(Set.copyOf(earlierIndex));
    return new Flow.Commit(prepared, keep);
  }

  private Stage<Long> assign(long issue, List<Stage<?>> pairings) {
    ShardRange members = touched.members();
    List<PublishStages.Sent> inputs = new ArrayList<>(from(touched.stage(), members));
    pairings.forEach(stage -> inputs.addAll(from(stage, new ShardRange(0, members.count()))));
    return stages.receive(
        "assign",
        Long.class,
        inputs,
        shard -> new AssignIds(issue, shard, members, pairings.size(), targets));
  }

  private Supplier<CatalogueFile.Edition> saveEdition(
      Stage<Long> assigned, String jobFile, IndexStages index) {
    Stage<TableUpdate.Saved> records =
        stages.receive(
            "save-records",
            TableUpdate.Saved.class,
            from(assigned, targets.records()),
            shard ->
                new TableUpdate.Save(
                    TableUpdate.of(touched.records(), targets.records(), shard, foldsRecords)));
    List<PublishStages.Sent> rows = new ArrayList<>(from(assigned, targets.entities()));
    if (history != null && !history.isEmpty()) {
      rows.add(
          LastMembers.send(flow.files(), stages, history, touched.entities(), targets.entities()));
    }
    Stage<SaveEntityTable.Census> entities =
        stages.receive(
            "save-entities",
            SaveEntityTable.Census.class,
            rows,
            shard ->
                new SaveEntityTable(
                    TableUpdate.of(touched.entities(), targets.entities(), shard, foldsEntities),
                    rows.size()));
    return () -> {
      List<SaveEntityTable.Census> census =
          entities.await().stream().map(Stage.Accepted::summary).toList();
      requireEqual(
          "records",
          set.records(),
          census.stream().mapToLong(SaveEntityTable.Census::records).sum());
      requireEqual(
          "entities",
          set.entities(),
          census.stream().mapToLong(SaveEntityTable.Census::entities).sum());
      return new CatalogueFile.Edition(
          jobFile,
          TableUpdate.result(
              touched.records(), SortedTable.of(records, TableUpdate.Saved::files), foldsRecords),
          TableUpdate.result(
              touched.entities(),
              SortedTable.of(entities, SaveEntityTable.Census::files),
              foldsEntities),
          census.stream()
              .flatMap(shard -> shard.largest().stream())
              .sorted(SaveEntityTable.LARGEST_FIRST)
              .limit(SaveEntityTable.LARGEST)
              .toList(),
          index.finish(),
          history != null);
    };
  }

  private Supplier<CatalogueFile.Changes> saveChanges(Stage<Long> assigned) {
    ShardRange contents = touched.contents();
    List<PublishStages.Sent> tallies =
        (contents == null ? Stream.of(assigned) : Stream.of(assigned, touched.stage()))
            .map(stage -> new PublishStages.Sent(stage, SourceTally.PARTITION))
            .toList();
    Stage<SourceTally.Totals> totals =
        stages.receive(
            "sum-sources",
            SourceTally.Totals.class,
            tallies,
            _ -> new SourceTally.Sum(tallies.size()));
    Stage<TableUpdate.Saved> rows =
        contents == null
            ? null
            : stages.receive(
                "save-changes",
                TableUpdate.Saved.class,
                List.of(
                    new PublishStages.Sent(touched.stage(), contents),
                    new PublishStages.Sent(assigned, targets.changes())),
                shard ->
                    new SaveChanges(contents.first() + shard, targets.changes().first() + shard));
    return () ->
        new CatalogueFile.Changes(
            rows == null ? SortedTable.EMPTY : SortedTable.of(rows, TableUpdate.Saved::files),
            totals.await().getFirst().summary().sources());
  }

  private CatalogueFile.Withdrawals saveWithdrawals(Stage<Long> assigned) {
    ShardRange shards = targets.withdrawals();
    if (shards.count() == 0) {
      return new CatalogueFile.Withdrawals(SortedTable.EMPTY);
    }
    Stage<TableUpdate.Saved> saved =
        stages.receive(
            "save-withdrawals",
            TableUpdate.Saved.class,
            from(assigned, shards),
            shard -> new TableUpdate.Save(TableUpdate.of(LayeredTable.EMPTY, shards, shard, true)));
    return new CatalogueFile.Withdrawals(SortedTable.of(saved, TableUpdate.Saved::files));
  }

  private static List<PublishStages.Sent> from(Stage<?> stage, ShardRange shards) {
    return List.of(new PublishStages.Sent(stage, shards));
  }

  private static void requireEqual(String what, long expected, long found) {
    if (expected != found) {
      throw new Failure(
          Failure.Kind.INTERNAL,
          "the publication would hold %d of the job's %d %s".formatted(found, expected, what));
    }
  }
}
