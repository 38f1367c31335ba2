package org.evenmatch.catalogue.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.base.Packed;
import org.evenmatch.catalogue.HistorySegment;
import org.evenmatch.catalogue.Labelled;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.MergedRows;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.TableLayout;
import org.evenmatch.table.TablePack;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Saves the tables of a {@link HistorySegment}: what {@link SendPublication} has sent, together
 * with some earlier segments. Its small tables share one file.
 *
 * @param oldest the rows of earlier publications are left out
 * @param rewindFrom the same for their images
 */
record SaveSegment(List<HistorySegment> earlier, long oldest, long rewindFrom)
    implements Work<SaveSegment.Saved> {
  private static final TableLayout BY_NUMBER =
      TableLayout.of(
              TableLayout.Keys.NUMBERS, TableLayout.Values.BYTES, TableLayout.Layering.REPLACE)
          .withPageBytes(16 << 10);

  private static final TableLayout SCANNED = TableLayout.PLAIN.withPageBytes(64 << 10);

  /** In the order of their partitions. */
  record Saved(List<SortedTable> tables) implements Packed {}

  @Override
  public Saved run(TaskContext context) {
    TablePack pack = new TablePack(context);
    List<Supplier<SortedTable>> tables = new ArrayList<>();
    for (int table = 0; table < SendPublication.TABLES; table++) {
      try (RowSorter sorter = new RowSorter(context)) {
        List<RowCursor> rows = new ArrayList<>(List.of(sorter.addInput(0, table).sorted()));
        for (HistorySegment segment : earlier) {
          rows.add(read(context.files(), segment, table));
        }
        tables.add(
            pack.add(
                table == SendPublication.ENTRIES ? BY_NUMBER : SCANNED,
                new MergedRows(rows, Comparator.naturalOrder())));
      }
    }
    pack.save();
    return new Saved(tables.stream().map(Supplier::get).toList());
  }

  private RowCursor read(FileSource files, HistorySegment segment, int table) {
    int bytes = SendPublication.READ_BYTES;
    if (table == SendPublication.ENTRIES) {
      return segment.entries().read(files, new HashSpan(oldest, Long.MAX_VALUE), bytes);
    }
    if (table == SendPublication.CHANGES) {
      return Labelled.within(
          segment.changes().read(files, HashSpan.ALL, bytes), oldest, Long.MAX_VALUE);
    }
    HistorySegment.Images images = segment.images();
    SortedTable rows =
        images == null ? SortedTable.EMPTY : images.tables().get(table - SendPublication.IMAGES);
    return Labelled.within(rows.read(files, HashSpan.ALL, bytes), rewindFrom, Long.MAX_VALUE);
  }
}
