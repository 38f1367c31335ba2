package org.evenmatch.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.evenmatch.base.Waits;
import org.evenmatch.task.Input;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** One attempt's inputs and output. Closing it frees all but a published output. */
public final class TaskPartitions implements AutoCloseable {
  /** Each input reads ahead into this fraction of the task's memory. */
  private static final int WINDOW_SHARE = 16;

  private record Opened(Input range, PartitionSet records, PartitionWindow window) {}

  private final PartitionStore store;
  private final long memory;
  private final List<Opened> inputs = new ArrayList<>();
  private PartitionStore.@Nullable Draft draft;

  public TaskPartitions(PartitionStore store, long memory) {
    this.store = store;
    this.memory = memory;
  }

  /** Takes over the records of the next input. */
  public void addInput(Input range, PartitionSet records) {
    inputs.add(
        new Opened(range, records, new PartitionWindow(records, range, memory / WINDOW_SHARE)));
  }

  public TaskContext.Partitions input(int position) {
    Opened input = inputs.get(position);
    int first = input.range.firstPartition();
    return (partition, chunks) -> {
      Objects.checkIndex(partition - first, input.range.endPartition() - first);
      Waits.checkInterrupt();
      input.window.read(partition, chunks);
    };
  }

  public TaskContext.PartitionWriter output(int partitions, int readOnce) {
    if (draft != null) {
      throw new IllegalStateException("a task has one output");
    }
    draft = store.draft(partitions, readOnce, memory);
    return draft.sorter();
  }

  public TaskContext.Scratch scratch(int partitions) {
    return store.draft(partitions, memory);
  }

  /** Ends the output and returns its digest. */
  public long finish(boolean savedFiles) {
    long digest = draft != null ? draft.sorter().finish() : 0;
    if (digest != 0 && savedFiles) {
      throw new IllegalStateException("a task wrote both partitions and files");
    }
    return digest;
  }

  /** Keeps the finished output for its readers, and gives up what only this task had to read. */
  public void publish(String run, String stage, int task) {
    store.publish(run, stage, task, draft != null ? draft.sorter().output() : store.empty());
    inputs.forEach(
        input -> input.records.spend(input.range.firstPartition(), input.range.endPartition()));
  }

  @Override
  public void close() {
    inputs.forEach(input -> input.records.close());
    if (draft != null) {
      draft.close();
    }
  }
}
