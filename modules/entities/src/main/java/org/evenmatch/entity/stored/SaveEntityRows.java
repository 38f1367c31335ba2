package org.evenmatch.entity.stored;

import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.evenmatch.base.Packed;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayerMerge;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.TableLayout;
import org.evenmatch.table.TablePack;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Saves one shard of both {@link EntityTables}, with the layers that are due, and counts what
 * changes. Small tables share a file.
 *
 * @param ranked the shard's part of the earlier {@link LargestEntities}
 * @param last where that ranking ended
 */
record SaveEntityRows(
    int shard,
    int shards,
    Mode mode,
    LayerMerge records,
    LayerMerge entities,
    List<LargestEntities.Sized> ranked,
    LargestEntities.@Nullable Sized last)
    implements Work<SaveEntityRows.Saved> {
  enum Mode {
    /** Entities are ranked, and their table stays empty. */
    RECORDS_ONLY,
    FIRST,

    /** Only the keys count whose replacing is announced. */
    UPDATE
  }

  /** The written tables, and by how much the records and the entities grow in number. */
  record Saved(
      SortedTable records,
      SortedTable entities,
      SortedTable regrouped,
      long moreRecords,
      long moreEntities,
      List<LargestEntities.Sized> largest)
      implements Packed {}

  @Override
  public Saved run(TaskContext context) {
    FileSource files = context.files();
    HashSpan span = HashSpan.part(shard, shards);
    TablePack pack = new TablePack(context);
    Supplier<SortedTable> ofRecords;
    Supplier<SortedTable> regrouped;
    NewRecords changed;
    try (RowSorter rows = new RowSorter(context);
        RowSorter ids = new RowSorter(context)) {
      changed = new NewRecords(rows.addInput(0, EntityRowSender.recordsOf(shard)).sorted(), ids);
      ofRecords = pack.add(records.format(), records.read(files, span, changed));
      regrouped = pack.add(TableLayout.PLAIN, ids.sorted());
    }
    Supplier<SortedTable> ofEntities;
    EntityRanking ranking = new EntityRanking(ranked, last);
    try (RowSorter rows = new RowSorter(context)) {
      RowCursor sent = rows.addInput(0, EntityRowSender.entitiesOf(shard)).sorted().distinct();
      RowCursor counted = ranking.counting(mode == Mode.UPDATE ? announced(sent) : sent);
      if (mode == Mode.RECORDS_ONLY) {
        counted.forEach(_ -> {});
      }
      ofEntities = pack.add(entities.format(), entities.read(files, span, counted));
    }
    pack.save();
    return new Saved(
        ofRecords.get(),
        ofEntities.get(),
        regrouped.get(),
        changed.records,
        changed.entities,
        ranking.largest());
  }

  /** The rows of the announced entities, or a tombstone for each that has lost all. */
  private static RowCursor announced(RowCursor rows) {
    return new RowCursor() {
      private @Nullable KeyedRow key;

      @Override
      protected @Nullable KeyedRow fetch() {
        for (KeyedRow row; (row = rows.take()) != null; ) {
          if (EntityRows.announces(row)) {
            key = row;
            if (row.isTombstone() && !rows.isAt(row)) {
              return row;
            }
          } else if (key != null && key.compareKeys(row) == 0) {
            return row;
          }
        }
        return null;
      }
    };
  }

  /** The rows of the records whose entity differs. */
  private final class NewRecords extends RowCursor {
    private final RowCursor rows;
    private final RowSorter regrouped;
    private long records;
    private long entities;

    NewRecords(RowCursor rows, RowSorter regrouped) {
      this.rows = rows;
      this.regrouped = regrouped;
    }

    @Override
    protected @Nullable KeyedRow fetch() {
      for (KeyedRow row; (row = rows.take()) != null; ) {
        if (mode != Mode.UPDATE) {
          count(row.value(), 1);
          return row;
        } else if (EntityRows.announces(row)) {
          ByteSlice before = EntityRows.afterKind(row);
          KeyedRow tombstone = row.with(ByteSlice.EMPTY);
          KeyedRow after = Objects.requireNonNullElse(rows.takeAt(row), tombstone);
          if (!before.equals(after.value())) {
            count(before, -1);
            count(after.value(), 1);
            regrouped.add(tombstone);
            return after;
          }
        }
      }
      return null;
    }

    private void count(ByteSlice value, int sign) {
      records += value.isEmpty() ? 0 : sign;
      entities += value.length() == 1 ? sign : 0;
    }
  }
}
