package org.evenmatch.entity;

import java.util.Set;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.SnapshotPart;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Sends the id of every record in a part of the snapshot to its shard's partition. */
record SpreadIds(SnapshotPart part, int shards) implements Work<Boolean> {
  @Override
  public Boolean run(TaskContext context) {
    TaskContext.PartitionWriter output = context.output(shards);
    ByteWriter record = new ByteWriter();
    Id id = new Id();
    part.read(
        context,
        Set.of(),
        chunk -> {
          for (int row = 0; row < chunk.rows(); row++) {
            record.truncate(0);
            id.set(chunk.ids(), row).write(record);
            output.write(Id.partition(id.hash(), shards), record.array(), 0, record.size());
          }
        });
    return true;
  }
}
