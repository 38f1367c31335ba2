package org.evenmatch.catalogue.publish;

import java.util.List;
import org.evenmatch.catalogue.table.HashSpan;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.OverlaidRows;
import org.evenmatch.catalogue.table.RowCursor;
import org.evenmatch.catalogue.table.RowSorter;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.catalogue.table.SortedTable;
import org.evenmatch.catalogue.table.SortedTableWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * One shard of a layered table, with the rows that replace those of some keys.
 *
 * @param old only its files of the span
 * @param folds whether a new base is written, and not one overlay in place of all others
 */
record TableUpdate(LayeredTable old, HashSpan span, int partition, boolean folds) {
  /**
   * Overlays are written anew each time, so they may have only this fraction of the base's rows.
   */
  private static final int FOLD_RATIO = 16;

  /** The files of a shard. */
  record Saved(List<SortedTable.Outline> files) {}

  static boolean folds(LayeredTable table, long newRows) {
    return table.overlayRows() + newRows > table.base().rows() / FOLD_RATIO;
  }

  static TableUpdate of(LayeredTable table, ShardRange shards, int shard, boolean folds) {
    HashSpan span = shards.span(shard);
    return new TableUpdate(table.within(span), span, shards.first() + shard, folds);
  }

  /** The table after all shards have been saved. */
  static LayeredTable result(LayeredTable old, SortedTable saved, boolean folds) {
    return folds
        ? new LayeredTable(saved, List.of())
        : new LayeredTable(old.base(), List.of(saved));
  }

  /** Saves the shard of a table that has one row for each key. */
  record Save(TableUpdate update) implements Work<Saved> {
    @Override
    public Saved run(TaskContext context) {
      SortedTableWriter table = new SortedTableWriter(context);
      try (RowSorter sorter = new RowSorter(context)) {
        RowCursor rows = update.overlay(context, sorter.addInput(0, update.partition).sorted());
        if (update.folds) {
          rows = new OverlaidRows(rows, update.base(context)).withoutTombstones();
        }
        rows.forEach(table::add);
      }
      return new Saved(table.finish());
    }
  }

  RowCursor overlay(TaskContext context, RowCursor newRows) {
    return new OverlaidRows(newRows, old.readOverlays(context.files(), span));
  }

  RowCursor base(TaskContext context) {
    return old.readBase(context.files(), span);
  }
}
