package org.evenmatch.partition;

import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.task.Input;
import org.evenmatch.task.TaskContext;

/**
 * Reads an input's spilled partitions many at a time. A spilled block has only a few kilobytes of
 * each partition, and a task that read those one by one would mostly wait for the disk.
 *
 * <p>The window moves only when a task reads the partition at its end. So no byte is read ahead
 * twice, in whatever order a task reads.
 */
final class PartitionWindow implements TaskContext.Partitions {
  private final PartitionSet input;
  private final int endPartition;
  private final long mostBytes;

  private List<PartitionBlock> window = List.of();
  private int from;
  private int to;

  PartitionWindow(PartitionSet input, Input range, long mostBytes) {
    this.input = input;
    this.endPartition = range.endPartition();
    this.mostBytes = mostBytes;
    this.from = range.firstPartition();
    this.to = from;
  }

  @Override
  public void read(int partition, Consumer<ByteReader> chunks) {
    if (partition == to) {
      advance();
    }
    if (partition >= from && partition < to) {
      input.read(window, partition, chunks);
    } else {
      input.read(partition, chunks);
    }
  }

  private void advance() {
    int start = to;
    long bytes = input.spilledBytes(to++);
    while (to < endPartition && bytes > 0) {
      bytes += input.spilledBytes(to);
      if (bytes > mostBytes) {
        break;
      }
      to++;
    }
    window = List.of();
    from = to;
    if (to - start > 1) {
      window = input.load(start, to);
      from = start;
    }
  }
}
