package org.evenmatch.runtime;

import java.util.List;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.partition.TaskPartitions;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;

/** One task of a {@link LocalRunner}. */
final class LocalTaskContext extends AbstractTaskContext implements AutoCloseable {
  /** A sorter with less would make a block of every record. */
  private static final long LEAST_SORTER_MEMORY = 1 << 20;

  private final LocalFlowContext flow;
  private final Task<?> task;

  LocalTaskContext(LocalFlowContext flow, Task<?> task) {
    long memory = Math.max(LEAST_SORTER_MEMORY, flow.memory.share());
    super(flow.id, new TaskPartitions(flow.runner.partitions(), memory), flow.cache, flow.memory);
    this.flow = flow;
    this.task = task;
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
  protected <T> T fetchDecision(String name, Class<T> type) {
    return flow.decided(name, type);
  }

  @Override
  protected void block(Runnable wait) {
    wait.run();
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
