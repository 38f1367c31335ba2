package org.evenmatch.entity.stored;

import java.util.List;
import org.evenmatch.files.FileSink;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.Shelves;
import org.evenmatch.task.TaskContext;

/**
 * A table as a task carries it. Scattered keys may need any of thousands of pieces, so the task
 * names the shelves of the large layers, and its worker keeps those decoded.
 */
public record TaskTable(LayeredTable rest, Shelves shelves) {
  public static final TaskTable EMPTY = new TaskTable(LayeredTable.EMPTY, Shelves.NONE);

  private static final int MOST_CARRIED = 32;

  /** At least the pieces of a span, of a table that may have layers on some shelves. */
  public static TaskTable of(LayeredTable table, Shelves shelves, HashSpan span) {
    LayeredTable part = table.within(span);
    if (part.layers().stream().mapToInt(layer -> layer.pieces().size()).sum() <= MOST_CARRIED) {
      return new TaskTable(part, Shelves.NONE);
    }
    TaskTable whole = shelved(table, shelves);
    return new TaskTable(whole.rest.within(span), whole.shelves);
  }

  /** The whole table. It names just the files that keep all others. */
  public static TaskTable shelved(LayeredTable table, Shelves shelves) {
    FileSink none =
        (_, _) -> {
          throw new IllegalStateException("no layer is shelved anew");
        };
    Shelves.Stored stored = shelves.next(none, List.of(table), _ -> false);
    return new TaskTable(stored.tables().getFirst(), stored.shelves());
  }

  public LayeredTable open(TaskContext context) {
    return shelves.fill(context.files(), context.kept(), List.of(rest)).getFirst();
  }
}
