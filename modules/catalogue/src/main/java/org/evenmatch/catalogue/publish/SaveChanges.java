package org.evenmatch.catalogue.publish;

import java.util.List;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.catalogue.table.RowSorter;
import org.evenmatch.catalogue.table.SortedTableWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Saves one shard of a publication's changes. The first input has the changes of content, and the
 * second those of entity ids.
 */
record SaveChanges(int contentPartition, int idPartition) implements Work<TableUpdate.Saved> {
  @Override
  public TableUpdate.Saved run(TaskContext context) {
    SortedTableWriter table = new SortedTableWriter(context);
    try (RowSorter contents = new RowSorter(context);
        RowSorter ids = new RowSorter(context)) {
      RecordChange.combine(
          List.of(
              contents.addInput(0, contentPartition).sorted(),
              ids.addInput(1, idPartition).sorted()),
          change -> table.add(change.row()));
    }
    return new TableUpdate.Saved(table.finish());
  }
}
