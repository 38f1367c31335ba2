package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.CatalogueFile;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.EntityCensus;
import org.evenmatch.catalogue.IdImport;
import org.evenmatch.catalogue.PreparedEdition;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.index.BuiltIndex;
import org.evenmatch.catalogue.index.IndexStages;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.TaskTable;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.Shelves;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.TableLayout;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/** The last stages of a {@link PublishFlow}, which assign the ids and save the tables. */
final class EditionStages {
  /** For tables that are never probed. */
  private static final TableLayout SCANNED = TableLayout.PLAIN.withPageBytes(16 << 10);

  private final FlowContext flow;
  private final PublishStages stages;
  private final TouchedEntities touched;
  private final EntitySet set;
  private final TableSaves.Update records;
  private final TableSaves.Update entities;
  private final AssignIds.Targets targets;
  private final TableSaves saves;

  /** Those of the touched entities. Unlike the saves, the stages before them merge no layers. */
  private final long members;

  /** Null for a first publication. */
  private final @Nullable PublishedEntities earlier;

  private final @Nullable ImportStages imports;

  /** The tables that say what a publication changed. */
  private record Changed(Supplier<SortedTable> records, Supplier<SortedTable> ids) {}

  EditionStages(
      FlowContext flow,
      PublishStages stages,
      TouchedEntities touched,
      EntitySet set,
      @Nullable PublishedEntities earlier,
      @Nullable ImportStages imports) {
    this.imports = imports;
    this.flow = flow;
    this.stages = stages;
    this.touched = touched;
    this.set = set;
    this.earlier = earlier;
    saves = new TableSaves(stages);
    members = PublishStages.sum(touched.stage());
    // Records that keep their first record lose their id only to as many that were regrouped.
    long changed = Math.min(members, 2 * touched.regrouped());
    records = TableSaves.Update.of(stages, touched.records(), changed);
    entities = TableSaves.Update.of(stages, touched.entities(), members);
    ShardRange ofRecords = SourceTally.PARTITION.then(records.shards());
    ShardRange ofEntities = ofRecords.then(entities.shards());
    ShardRange contents = touched.contents();
    ShardRange changes =
        ofEntities.then(
            contents != null ? contents.count() : imports != null ? touched.members().count() : 0);
    targets = new AssignIds.Targets(ofRecords, ofEntities, changes, changes.then(changes.count()));
  }

  /** Commits a {@link PreparedEdition}. */
  Flow.Commit run(
      long issue,
      List<Stage<?>> pairings,
      String jobFile,
      IndexStages index,
      ShapeSurvey survey,
      @Nullable ChangeTimes earlierTimes) {
    Stage<Long> assigned = assign(issue, pairings);
    Stage<SourceTally.Totals> totals = sumSources(assigned);
    Changed changed = addChanged(assigned);
    Shelves shelves = earlier == null ? Shelves.NONE : earlier.shelves();
    Supplier<@Nullable IdImport> imported =
        imports != null
            ? imports.report(sent(assigned, targets.changes()))
            : () -> earlier == null ? null : earlier.imported();
    EntityCensus before = earlier == null ? EntityCensus.NONE : earlier.census();
    Supplier<LayeredTable> recordTable = saves.add(records, sent(assigned, targets.records()));
    Supplier<LayeredTable> entityTable =
        saves.add(
            entities,
            sent(assigned, targets.entities()),
            Objects.requireNonNullElse(before, EntityCensus.NONE),
            shelves);
    Supplier<SortedTable> withdrawals =
        earlier == null
            ? () -> SortedTable.EMPTY
            : saves.add(TableLayout.PLAIN.forLayer(), sent(assigned, targets.withdrawals()));
    Supplier<ChangeTimes> times = earlierTimes == null ? null : saves.add(earlierTimes);
    saves.submit("save");

    CatalogueFile.Shapes shapes = survey.finish();
    EntityCensus census = census(before, entityTable.get());
    Map<String, ChangeCounts> sources = totals.await().getFirst().summary().sources();
    BuiltIndex built = index.finish();
    // The catalogue keeps the files that the edition shares with the one before.
    List<TaskTable> inherited =
        earlier == null
            ? List.of()
            : earlier.tables().stream().map(table -> TaskTable.shelved(table, shelves)).toList();
    Set<FileRef> shared = Set.copyOf(FileRefs.in(built.shared(), inherited, shelves, earlierTimes));
    Shelves.Stored tables =
        shelves.next(
            flow.sink(),
            List.of(recordTable.get(), entityTable.get()),
            layer -> !shared.contains(layer.pieces().getFirst().file()));
    CatalogueFile edition =
        new CatalogueFile.Edition(
            jobFile,
            tables.tables().getFirst(),
            tables.tables().getLast(),
            census.largest(),
            built.files(),
            // Only a run that an earlier release began may lack the last members.
            earlier == null || earlier.hasLastMembers(),
            shapes.after(),
            touched.renamedIds(),
            new CatalogueFile.Counts(census.records(), census.entities()),
            set.grouping(),
            index.unindexed(),
            tables.shelves(),
            imported.get());
    CatalogueFile timed =
        times == null ? null : new CatalogueFile.Times(times.get(), changed.ids.get());
    CatalogueFile changes = new CatalogueFile.Changes(changed.records.get(), sources, shapes);
    CatalogueFile withdrawn = new CatalogueFile.Withdrawals(withdrawals.get());
    FileRef ofEdition = edition.saveWith(flow.sink(), timed);
    FileRef ofChanges = changes.saveWith(flow.sink(), withdrawn);
    PreparedEdition prepared =
        new PreparedEdition(
            ofEdition,
            ofChanges,
            ofChanges,
            timed == null ? null : ofEdition,
            set.records(),
            set.entities(),
            sources.values().stream().reduce(ChangeCounts.NONE, ChangeCounts::plus));
    List<FileRef> keep = new ArrayList<>(FileRefs.in(edition, timed, changes, withdrawn, prepared));
    keep.removeAll(shared);
    Map<FileRef, List<FileRef>> lists = new LinkedHashMap<>(tables.lists());
    lists.putAll(built.lists());
    return new Flow.Commit(prepared, keep, lists);
  }

  private Stage<Long> assign(long issue, List<Stage<?>> pairings) {
    ShardRange shards = touched.members();
    List<PublishStages.Sent> inputs = new ArrayList<>(List.of(sent(touched.stage(), shards)));
    pairings.forEach(stage -> inputs.add(sent(stage, new ShardRange(0, shards.count()))));
    IdImport imported = earlier == null ? null : earlier.imported();
    long lastSerial =
        imports != null ? imports.lastSerial() : imported != null ? imported.lastSerial() : 0;
    return stages.receive(
        "assign",
        Long.class,
        inputs,
        members,
        shard ->
            new AssignIds(
                issue,
                shard,
                shards,
                pairings.size(),
                imports != null,
                lastSerial,
                touched.renamedIds().table().storedRows() > 0,
                targets));
  }

  private Stage<SourceTally.Totals> sumSources(Stage<Long> assigned) {
    List<PublishStages.Sent> tallies =
        (earlier == null ? Stream.of(assigned) : Stream.of(assigned, touched.stage()))
            .map(stage -> sent(stage, SourceTally.PARTITION))
            .toList();
    return stages.receive(
        "sum-sources",
        SourceTally.Totals.class,
        tallies,
        members,
        _ -> new SourceTally.Sum(tallies.size()));
  }

  private Changed addChanged(Stage<Long> assigned) {
    ShardRange contents = touched.contents();
    if (contents == null) {
      return new Changed(() -> SortedTable.EMPTY, () -> SortedTable.EMPTY);
    }
    ShardRange changes = new ShardRange(0, contents.count());
    ShardRange ids = changes.then(contents.count());
    Stage<Long> combined =
        stages.receive(
            "changes",
            Long.class,
            List.of(sent(touched.stage(), contents), sent(assigned, targets.changes())),
            members + touched.edited(),
            shard ->
                new CombineChanges(
                    contents.first() + shard, targets.changes().first() + shard, changes, ids));
    return new Changed(
        saves.add(SCANNED, sent(combined, changes)),
        saves.add(SCANNED.forLayer(), sent(combined, ids)));
  }

  /** Counts the whole table only if the census before is missing, or has used up its list. */
  private EntityCensus census(@Nullable EntityCensus before, LayeredTable table) {
    EntityCensus census = before == null ? null : saves.census(before);
    if (census == null || !census.listsEnough()) {
      stages.expect(table.storedRows());
      int parts = stages.shards(table.storedRows());
      Stage<CensusTaker.Counted> counted =
          stages.scanSpans(
              "census",
              CensusTaker.Counted.class,
              parts,
              table.storedRows(),
              table,
              (part, rows) -> new CensusTaker.Count(rows, HashSpan.part(part, parts)),
              _ -> List.of());
      census =
          EntityCensus.sum(counted.await().stream().map(each -> each.summary().census()).toList());
    }
    requireEqual("records", set.records(), census.records());
    requireEqual("entities", set.entities(), census.entities());
    return census;
  }

  private static PublishStages.Sent sent(Stage<?> stage, ShardRange shards) {
    return new PublishStages.Sent(stage, shards);
  }

  private static void requireEqual(String what, long expected, long found) {
    if (expected != found) {
      throw new Failure(
          Failure.Kind.INTERNAL,
          "the publication would hold %d of the job's %d %s".formatted(found, expected, what));
    }
  }
}
