package org.evenmatch.catalogue.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.CatalogueFile;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.EntityCensus;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.EntitySize;
import org.evenmatch.catalogue.HistorySegment;
import org.evenmatch.catalogue.Labelled;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublicationHistory;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.PublishedJob;
import org.evenmatch.catalogue.PublishedKeys;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.MergedRows;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Makes the edition of an archived publication from a later one, by laying the images in between
 * over that one's tables and records.
 *
 * @param origin the number of the later edition
 */
record Rewind(
    HistorySegment.Entry wanted,
    long origin,
    Catalogue.Kept later,
    List<HistorySegment.Images> images)
    implements Work<Catalogue.Kept> {
  private static final int MOST_SIZES = 1 << 16;

  /** Submits the task for a publication whose edition is not kept whole. */
  static Stage<Catalogue.Kept> submit(FlowContext flow, Catalogue catalogue, long number) {
    PublicationHistory history = catalogue.history(flow.files());
    long origin = catalogue.originOf(number);
    List<HistorySegment> segments = history.overlapping(number, origin - 1);
    Rewind work =
        new Rewind(
            history.entry(number),
            origin,
            catalogue.edition(origin),
            segments.stream().map(each -> Objects.requireNonNull(each.images())).toList());
    long rows = segments.stream().mapToLong(HistorySegment::weight).sum();
    return flow.submit(
        "rewind",
        Catalogue.Kept.class,
        List.of(PublishStages.task(work, List.of(), flow.workers().getFirst().id(), 4 * rows)));
  }

  @Override
  public Catalogue.Kept run(TaskContext context) {
    FileSource files = context.files();
    PublishedEntities opened = PublishedEntities.open(files, later);
    ChangeTimes times = Objects.requireNonNull(later.times()).open(files);
    LayeredTable records = over(opened.records(), HistorySegment.Images::records, context);
    LayeredTable entities = over(opened.entities(), HistorySegment.Images::entities, context);
    CatalogueFile edition =
        opened.rewound(records, entities, largest(opened, files), wanted.shape());

    List<Batch> batches = new ArrayList<>(later.snapshot(files, new Snapshot(List.of())).batches());
    batches.addAll(RecordImage.store(read(HistorySegment.Images::contents, files), context));
    // The ids that the later edition itself changed are among the images.
    ChangeTimes earlier = times.in(over(times.table(), HistorySegment.Images::times, context));
    FileRef timesFile = new CatalogueFile.Times(earlier, SortedTable.EMPTY).save(context.sink());

    PublishedJob job = Objects.requireNonNull(wanted.job());
    FileRef common =
        BandImages.rewind(
            BandImages.tableOf(later), read(HistorySegment.Images::bands, files), context);
    PublishedKeys keys = later.job().keys();
    return new Catalogue.Kept(
        new PublishedJob(
            job.id(),
            job.position(),
            job.lastChange(),
            keys == null ? null : keys.withoutTables(common)),
        edition.save(context.sink()),
        List.of(),
        new ChangeTimes.Stored(timesFile, wanted.info().time()),
        new CatalogueFile.Overlay(batches).save(context.sink()));
  }

  /** Those of the later edition that have not changed, and the largest that have. */
  private List<EntitySize> largest(PublishedEntities opened, FileSource files) {
    Map<ByteSlice, EntitySize> sizes = new LinkedHashMap<>();
    Objects.requireNonNull(opened.census())
        .largest()
        .forEach(each -> sizes.put(each.entity().key(), each));
    List<EntitySize> changed = new ArrayList<>();
    RowCursor rows = read(HistorySegment.Images::entities, files);
    for (KeyedRow first; (first = rows.peek()) != null; ) {
      long members = 0;
      for (KeyedRow row; (row = rows.takeAt(first)) != null; ) {
        members += EntityEntries.isMember(row.value()) ? 1 : 0;
      }
      sizes.remove(first.key());
      if (members > 0) {
        changed.add(new EntitySize(LastingId.ofKey(first.key()), members));
      }
      if (changed.size() > MOST_SIZES) {
        changed = new ArrayList<>(largestOf(changed));
      }
    }
    changed.addAll(sizes.values());
    return largestOf(changed);
  }

  private static List<EntitySize> largestOf(List<EntitySize> sizes) {
    return EntityCensus.sum(List.of(new EntityCensus(0, 0, sizes))).largest();
  }

  private LayeredTable over(
      LayeredTable table, Function<HistorySegment.Images, SortedTable> which, TaskContext context) {
    SortedTableWriter layer = new SortedTableWriter(context, table.format().forLayer());
    read(which, context.files()).forEach(layer::add);
    return table.under(List.of(layer.table()));
  }

  private RowCursor read(Function<HistorySegment.Images, SortedTable> which, FileSource files) {
    List<RowCursor> rows =
        images.stream()
            .map(each -> which.apply(each).read(files, HashSpan.ALL, SendPublication.READ_BYTES))
            .map(each -> Labelled.within(each, wanted.info().number(), origin - 1))
            .toList();
    return Labelled.earliest(new MergedRows(rows, Comparator.naturalOrder()));
  }
}
