package org.evenmatch.entity.stored;

import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;

/** Sends {@link EntityRows} to the shards of an {@link EntityUpdate}, as a task's output. */
public final class EntityRowSender {
  static final int PARTITIONS_EACH = 2;

  private final RowSender out;
  private final int shards;

  public EntityRowSender(TaskContext context, int shards) {
    this.out = new RowSender(context, PARTITIONS_EACH * shards);
    this.shards = shards;
  }

  static int recordsOf(int shard) {
    return PARTITIONS_EACH * shard;
  }

  static int entitiesOf(int shard) {
    return recordsOf(shard) + 1;
  }

  public void toRecords(KeyedRow row) {
    out.send(new ShardRange(recordsOf(HashSpan.partOf(row.hash(), shards)), 1), row);
  }

  public void toEntities(KeyedRow row) {
    out.send(new ShardRange(entitiesOf(HashSpan.partOf(row.hash(), shards)), 1), row);
  }

  public long sent() {
    return out.sent();
  }
}
