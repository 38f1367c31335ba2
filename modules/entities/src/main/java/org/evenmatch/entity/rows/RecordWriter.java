package org.evenmatch.entity.rows;

import java.util.function.Consumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;

/** Builds one record after another, and writes each to a partition. */
public final class RecordWriter {
  /** The record that is being built. */
  public final ByteWriter bytes = new ByteWriter();

  private final TaskContext.PartitionWriter output;
  private long count;

  public RecordWriter(TaskContext.PartitionWriter output) {
    this.output = output;
  }

  /** Calls the action once for each record of a partition. It must read the whole record. */
  public static void readEach(
      TaskContext.Partitions input, int partition, Consumer<ByteReader> action) {
    input.read(
        partition,
        in -> {
          while (in.hasMore()) {
            action.accept(in);
          }
        });
  }

  void copyTo(int partition) {
    output.write(partition, bytes.array(), 0, bytes.size());
  }

  public void send(int partition) {
    copyTo(partition);
    bytes.truncate(0);
    count++;
  }

  public long count() {
    return count;
  }
}
