package org.evenmatch.match.layer;

import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayerMerge;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Saves a span of the new layer of {@link Gone#table}, with the older layers that are due. */
record WriteMask(LayerMerge merge, HashSpan span, int partition) implements Work<SortedTable> {
  @Override
  public SortedTable run(TaskContext context) {
    try (RowSorter sorter = new RowSorter(context)) {
      SortedTableWriter table = new SortedTableWriter(context, merge.format());
      merge.read(context.files(), span, sorter.addInput(0, partition).sorted()).forEach(table::add);
      return table.table();
    }
  }
}
