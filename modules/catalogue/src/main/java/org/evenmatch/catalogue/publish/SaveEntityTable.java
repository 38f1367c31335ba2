package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.evenmatch.base.Packed;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.EntitySize;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.catalogue.table.RowCursor;
import org.evenmatch.catalogue.table.RowSorter;
import org.evenmatch.catalogue.table.SortedTable;
import org.evenmatch.catalogue.table.SortedTableWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** Saves one shard of the table of entities, and counts all that the shard then holds. */
record SaveEntityTable(TableUpdate update, int inputs) implements Work<SaveEntityTable.Census> {
  /** So many of the largest entities are listed. */
  static final int LARGEST = 200;

  static final Comparator<EntitySize> LARGEST_FIRST =
      Comparator.comparingLong(EntitySize::members).reversed();

  /** Of equally large entities, {@code largest} has those that come first in the table. */
  record Census(
      List<SortedTable.Outline> files, long records, long entities, List<EntitySize> largest)
      implements Packed {}

  @Override
  public Census run(TaskContext context) {
    SortedTableWriter table = new SortedTableWriter(context);
    List<EntitySize> largest = new ArrayList<>();
    long records = 0;
    long entities = 0;
    try (RowSorter sorter = new RowSorter(context)) {
      for (int input = 0; input < inputs; input++) {
        var _ = sorter.addInput(input, update.partition());
      }
      RowCursor upper = update.overlay(context, sorter.sorted());
      RowCursor base = update.base(context);
      for (KeyedRow entity; (entity = RowCursor.first(upper, base)) != null; ) {
        boolean changed = upper.isAt(entity);
        long members =
            take(changed ? upper : base, entity, changed || update.folds() ? table : null);
        base.forEachAt(entity, _ -> {});
        if (members > 0) {
          records += members;
          entities++;
          rank(entity, members, largest);
        }
      }
    }
    return new Census(table.finish(), records, entities, largest);
  }

  /** Takes an entity's rows, and returns the number of its members. */
  private long take(RowCursor rows, KeyedRow entity, @Nullable SortedTableWriter table) {
    long members = 0;
    for (KeyedRow row; (row = rows.takeAt(entity)) != null; ) {
      boolean member = EntityEntries.isMember(row.value());
      // An id that has members is not retired, and a base hides nothing.
      boolean needed = member || (members == 0 && !(update.folds() && row.isTombstone()));
      if (table != null && needed) {
        table.add(row);
      }
      members += member ? 1 : 0;
    }
    return members;
  }

  private static void rank(KeyedRow entity, long members, List<EntitySize> largest) {
    if (largest.size() < LARGEST || members > largest.getLast().members()) {
      largest.add(new EntitySize(LastingId.ofKey(entity.key()), members));
      largest.sort(LARGEST_FIRST);
      if (largest.size() > LARGEST) {
        largest.removeLast();
      }
    }
  }
}
