package org.evenmatch.catalogue.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.CatalogueFile;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.PreparedRevert;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.catalogue.TableShape;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.table.TableLayout;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Prepares to publish an earlier publication's state again, and commits a {@link PreparedRevert}.
 * The ids that its changes name get its time. Those that a publication in between changed, and that
 * are not live in the earlier one, are retired with their last members.
 *
 * @param pinned gives the snapshot that is kept with an edition's file
 */
public record RevertFlow(
    Catalogue catalogue, long number, Function<Catalogue.Kept, Snapshot> pinned) implements Flow {
  private static final TableLayout SCANNED = TableLayout.PLAIN.withPageBytes(16 << 10);

  /**
   * Sends the ids that any change of a span names, and once more with {@link RetireIds#DIFFERS}
   * unless a later one took it back.
   */
  record SendNamed(PublishedChanges changes, HashSpan span, ShardRange ids)
      implements Work<Boolean> {
    @Override
    public Boolean run(TaskContext context) {
      RowSender out = new RowSender(context, ids.end());
      changes.forEachEntity(
          context.files(), span, id -> out.send(ids, new KeyedRow(id.key(), ByteSlice.EMPTY)));
      changes.forEach(
          context.files(),
          span,
          change ->
              ChangeTimes.keysOf(change)
                  .forEach(key -> out.send(ids, new KeyedRow(key, RetireIds.DIFFERS))));
      return true;
    }
  }

  /** Saves one span of the revert's changes. */
  record TakeBack(PublishedChanges changes, HashSpan span, Set<String> sources)
      implements Work<TakenBack> {
    @Override
    public TakenBack run(TaskContext context) {
      SortedTableWriter rows = new SortedTableWriter(context, SCANNED);
      Map<String, ChangeCounts> counts = new TreeMap<>();
      changes.forEach(
          context.files(),
          span,
          change -> {
            rows.add(change.reversed().row());
            String source = change.id().before(':').toString();
            counts.merge(
                sources.contains(source) ? source : "",
                count(change.reversed()),
                ChangeCounts::plus);
          });
      return new TakenBack(rows.table(), counts);
    }

    private static ChangeCounts count(RecordChange change) {
      if (change.before() == null || change.after() == null) {
        return new ChangeCounts(
            change.after() == null ? 0 : 1, change.before() == null ? 0 : 1, 0, 0);
      }
      boolean edited = change.content() != null && change.content().differs();
      return new ChangeCounts(0, 0, edited ? 1 : 0, change.entityDiffers() ? 1 : 0);
    }
  }

  record TakenBack(SortedTable rows, Map<String, ChangeCounts> sources) implements Packed {}

  @Override
  public boolean startsSmall() {
    return true;
  }

  @Override
  public Commit run(FlowContext flow) {
    FileSource files = flow.files();
    List<Stage<?>> saving = new ArrayList<>();
    Catalogue.Kept origin = catalogue.edition(catalogue.originOf(number));
    Catalogue.Kept target = origin;
    if (catalogue.originOf(number) != number) {
      Stage<Catalogue.Kept> rewound = Rewind.submit(flow, catalogue, number);
      target = rewound.await().getFirst().summary();
      saving.add(rewound);
    }
    Catalogue.Kept latest = catalogue.editions().getFirst();
    Set<String> from = names(latest.snapshot(files, pinned.apply(latest)));
    Set<String> to = names(target.snapshot(files, pinned.apply(origin)));
    Set<String> sources = new TreeSet<>(from);
    sources.addAll(to);

    PublishedChanges changes =
        PublishedChanges.between(files, catalogue, number, catalogue.latest().number());
    PublishStages stages = new PublishStages(flow, changes.storedRows());
    ShardRange shards = new ShardRange(0, stages.shards(changes.storedRows()));
    Stage<TakenBack> taken =
        stages.scanSpans(
            "take-back",
            TakenBack.class,
            shards.count(),
            changes.storedRows(),
            LayeredTable.EMPTY,
            (part, _) ->
                new TakeBack(changes.within(shards.span(part)), shards.span(part), sources),
            _ -> List.of());
    Catalogue.Kept earlier = target;
    Stage<RetireIds.Saved> retired =
        stages.receive(
            "retire",
            RetireIds.Saved.class,
            List.of(
                stages.scanChanges(
                    "named", changes, shards, (some, span) -> new SendNamed(some, span, shards))),
            shard -> new RetireIds(shard, shards.span(shard), latest, earlier));
    saving.addAll(List.of(taken, retired));

    Map<String, ChangeCounts> counts = new TreeMap<>();
    taken
        .await()
        .forEach(
            task ->
                task.summary()
                    .sources
                    .forEach((name, more) -> counts.merge(name, more, ChangeCounts::plus)));
    TableShape shape = PublishedEntities.open(files, target).shape();
    CatalogueFile.Shapes shapes =
        shape == null
            ? null
            : new CatalogueFile.Shapes(PublishedEntities.open(files, latest).shape(), shape);
    ChangeTimes times = catalogue.changeTimes(files);
    ChangeTimes before =
        latest.isOfEarlierFormat(files)
            ? ChangeTimes.UNKNOWN
            : times
                .in(times.table().under(List.of(joined(retired, RetireIds.Saved::timed))))
                .withSources(from, catalogue.latest().time(), to);
    List<FileRef> saved =
        Stream.of(
                new CatalogueFile.Changes(joined(taken, TakenBack::rows), counts, shapes),
                new CatalogueFile.Times(before, joined(retired, RetireIds.Saved::changed)),
                new CatalogueFile.Withdrawals(joined(retired, RetireIds.Saved::withdrawals)),
                new CatalogueFile.Withdrawals(joined(retired, RetireIds.Saved::returning)))
            .map(file -> file.save(flow.sink()))
            .toList();
    List<FileRef> keep = new ArrayList<>(saved);
    saving.forEach(stage -> stage.await().forEach(task -> keep.addAll(task.files())));
    return new Commit(
        new PreparedRevert(
            target.under(saved.get(2)),
            !target.equals(origin),
            saved.get(0),
            saved.get(1),
            saved.get(3),
            counts.values().stream().reduce(ChangeCounts.NONE, ChangeCounts::plus)),
        keep);
  }

  private static Set<String> names(Snapshot snapshot) {
    return Set.copyOf(LinkedSources.all(snapshot).names());
  }

  private static <S> SortedTable joined(Stage<S> stage, Function<S, SortedTable> table) {
    List<SortedTable> parts =
        stage.await().stream().map(task -> table.apply(task.summary())).toList();
    return SortedTable.concat(parts, parts.getFirst().format());
  }
}
