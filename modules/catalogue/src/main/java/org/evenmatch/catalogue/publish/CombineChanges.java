package org.evenmatch.catalogue.publish;

import java.util.List;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends one shard of a publication's changes, and the lasting ids that they name. The first input
 * has the changes of content, and the second those of entity ids.
 */
record CombineChanges(int contentPartition, int idPartition, ShardRange changes, ShardRange named)
    implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    RowSender out = new RowSender(context, named.end());
    try (RowSorter contents = new RowSorter(context);
        RowSorter ids = new RowSorter(context)) {
      RecordChange.combine(
          List.of(
              contents.addInput(0, contentPartition).sorted(),
              ids.addInput(1, idPartition).sorted()),
          change -> {
            out.send(changes, change.row());
            ChangeTimes.keysOf(change)
                .forEach(key -> out.send(named, new KeyedRow(key, ByteSlice.EMPTY)));
          });
    }
    return out.sent();
  }
}
