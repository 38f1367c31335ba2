package org.evenmatch.runtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.exchange.PartitionStore;
import org.evenmatch.exchange.TaskPartitions;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** One task of a {@link LocalRunner}. */
final class LocalTaskContext implements TaskContext, AutoCloseable {
  /** A sorter with less would make a block of every record. */
  private static final long LEAST_SORTER_MEMORY = 1 << 20;

  private final LocalFlowContext flow;
  private final Task<?> task;
  private final TaskPartitions partitions;
  private final TaskMemory.Lease lease;
  private final List<FileRef> saved = Collections.synchronizedList(new ArrayList<>());

  LocalTaskContext(LocalFlowContext flow, Task<?> task) {
    this.flow = flow;
    this.task = task;
    long memory = Math.max(LEAST_SORTER_MEMORY, flow.runner.limits().taskMemory());
    this.partitions = new TaskPartitions(flow.runner.partitions(), memory);
    this.lease = flow.memory.lease();
  }

  <S> Stage.Accepted<S> run(String stage, int index, Class<S> summary) {
    lease.begin(Runnable::run);
    PartitionStore store = flow.runner.partitions();
    task.inputs().forEach(input -> partitions.addInput(input, store.open(flow.id, input)));
    Work<?> work = Wire.decode(Wire.encode(task.work()), Work.class);
    S answer = Wire.decode(Wire.encode(work.run(this)), summary);
    partitions.finish(!saved.isEmpty());
    partitions.publish(flow.id, stage, index);
    return new Stage.Accepted<>(answer, List.copyOf(saved), task.worker());
  }

  @Override
  public Partitions input(int position) {
    return partitions.input(position);
  }

  @Override
  public PartitionWriter output(int count) {
    return partitions.output(count);
  }

  @Override
  public Scratch scratch(int count) {
    return partitions.scratch(count);
  }

  @Override
  public FileSource files() {
    return flow.files();
  }

  @Override
  public FileSink sink() {
    return (content, length) -> {
      FileRef file = flow.sink().save(content, length);
      saved.add(file);
      return file;
    };
  }

  @Override
  public <T> T decision(String name, Class<T> type) {
    RunCache.Key key = new RunCache.Key(flow.id, "decision", name);
    return type.cast(flow.cache.get(key, () -> flow.decided(name, type), _ -> 0, Runnable::run));
  }

  @Override
  public <T> T cached(String name, Class<T> type, Supplier<T> loader, ToLongFunction<T> heapBytes) {
    RunCache.Key key = new RunCache.Key(flow.id, "value", name);
    return type.cast(flow.cache.get(key, loader, heapBytes, Runnable::run));
  }

  @Override
  public long memory() {
    return flow.runner.limits().taskMemory();
  }

  @Override
  public void needs(long bytes) {
    if (bytes > memory()) {
      lease.takeAll(Runnable::run);
    }
  }

  @Override
  public void progress(long comparisons) {
    Waits.checkInterrupt();
    flow.compared(task.worker(), comparisons);
  }

  @Override
  public void close() {
    partitions.close();
    lease.end();
  }
}
