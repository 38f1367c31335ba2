package org.evenmatch.table;

import java.util.function.Consumer;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;

/** Sends rows to the shards of their keys, as a task's output. */
public final class RowSender {
  private final TaskContext.PartitionWriter output;
  private final ByteWriter bytes = new ByteWriter();

  private long sent;

  public RowSender(TaskContext context, int partitions) {
    output = context.output(partitions);
  }

  /** Gives the rows that were sent to a partition of one of a task's inputs. */
  public static void receive(
      TaskContext context, int input, int partition, Consumer<KeyedRow> rows) {
    context
        .input(input)
        .read(
            partition,
            in -> {
              while (in.hasMore()) {
                rows.accept(KeyedRow.read(in));
              }
            });
  }

  /** The number of rows so far. */
  public long sent() {
    return sent;
  }

  public void send(ShardRange shards, KeyedRow row) {
    sent++;
    bytes.truncate(0);
    row.write(bytes);
    output.write(
        shards.first() + HashSpan.partOf(row.hash(), shards.count()),
        bytes.array(),
        0,
        bytes.size());
  }
}
