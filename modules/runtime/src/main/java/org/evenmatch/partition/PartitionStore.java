package org.evenmatch.partition;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.task.Input;
import org.evenmatch.task.TaskContext;

/** The partitions that one process keeps, on its heap and in scratch files. */
public final class PartitionStore {
  private record Key(String run, String stage, int task) {}

  private final String self;
  private final PartitionSpace space;
  private final Map<Key, PartitionSet> outputs = new ConcurrentHashMap<>();
  private final ConcurrentLinkedDeque<PartitionSorter.Buffer> buffers =
      new ConcurrentLinkedDeque<>();

  /**
   * Empties {@code folder}, and starts without partitions.
   *
   * @param self the node that is named when a scratch file cannot be read
   * @param budget keeps partitions in memory while it has room; the rest go to {@code folder}
   */
  public PartitionStore(String self, Path folder, MemoryBudget budget) {
    this.self = self;
    this.space = new PartitionSpace(folder, budget);
  }

  /** The same, with so many bytes of heap to itself. */
  public PartitionStore(String self, Path folder, long heap) {
    this.self = self;
    this.space = new PartitionSpace(folder, heap);
  }

  /** An output that is being written. Closing it frees whatever was not published. */
  public final class Draft implements TaskContext.Scratch {
    private final PartitionSorter.Buffer buffer =
        Objects.requireNonNullElseGet(buffers.poll(), PartitionSorter.Buffer::new);
    private final PartitionSorter sorter;

    private Draft(int partitions, int readOnce, long memory) {
      PartitionSet output = new PartitionSet(self, space, readOnce);
      sorter = new PartitionSorter(output, buffer, partitions, memory);
    }

    public PartitionSorter sorter() {
      return sorter;
    }

    @Override
    public void write(int partition, byte[] record, int offset, int length) {
      sorter.write(partition, record, offset, length);
    }

    @Override
    public void read(int partition, Consumer<ByteReader> chunks) {
      sorter.flush();
      sorter.output().read(partition, chunks);
    }

    @Override
    public void close() {
      sorter.output().close();
      buffers.push(buffer);
    }
  }

  /** Starts an output. Its buffers take up to a third of {@code memory}. */
  public Draft draft(int partitions, long memory) {
    return draft(partitions, PartitionSet.NO_PARTITION, memory);
  }

  Draft draft(int partitions, int readOnce, long memory) {
    return new Draft(partitions, readOnce, memory);
  }

  /** Keeps a set as a task's output. The caller still closes its own use of it. */
  public void publish(String run, String stage, int task, PartitionSet output) {
    output.retain();
    PartitionSet earlier = outputs.put(new Key(run, stage, task), output);
    if (earlier != null) {
      earlier.close();
    }
  }

  /** An output without records. */
  public PartitionSet empty() {
    return new PartitionSet(self, space);
  }

  /** Drops a run's outputs of the chosen stages. Readers that have started can finish. */
  public void drop(String run, Predicate<String> stages) {
    outputs.forEach(
        (key, output) -> {
          if (key.run.equals(run) && stages.test(key.stage) && outputs.remove(key, output)) {
            output.close();
          }
        });
  }

  /** Whether no run has an output here. */
  public boolean isEmpty() {
    return outputs.isEmpty();
  }

  /** The bytes of partitions on the heap. */
  public long heapUsed() {
    return space.used();
  }

  /** Opens an input whose producers all ran in this process. No record is copied. */
  public PartitionSet open(String run, Input input) {
    int[] tasks = IntStream.range(input.firstTask(), input.endTask()).toArray();
    PartitionTransfer all =
        new PartitionTransfer(
            run, input.stage(), tasks, input.firstPartition(), input.endPartition());
    PartitionSet into = empty();
    try {
      borrow(all, into).forEach(into::addAll);
      return into;
    } catch (IOException e) {
      into.close();
      throw new UncheckedIOException(e);
    }
  }

  public List<List<PartitionBlock>> borrow(PartitionTransfer transfer, PartitionSet into)
      throws IOException {
    List<PartitionSet> local = retain(transfer);
    local.forEach(into::borrow);
    List<List<PartitionBlock>> blocks = new ArrayList<>();
    for (PartitionSet output : local) {
      blocks.add(output.between(transfer.firstPartition(), transfer.endPartition()));
    }
    return blocks;
  }

  public List<PartitionSet> retain(PartitionTransfer transfer) {
    List<PartitionSet> retained = new ArrayList<>();
    for (int task : transfer.tasks()) {
      PartitionSet output = outputs.get(new Key(transfer.run(), transfer.stage(), task));
      if (output == null || !output.retain()) {
        retained.forEach(PartitionSet::close);
        throw Failure.notFound(
            "task %d of %s has no output here".formatted(task, transfer.stage()));
      }
      retained.add(output);
    }
    return retained;
  }
}
