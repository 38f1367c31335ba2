package org.evenmatch.runtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.evenmatch.base.ValueCache;
import org.evenmatch.files.FileRef;
import org.evenmatch.partition.PartitionSet;
import org.evenmatch.partition.TaskPartitions;
import org.evenmatch.task.TaskContext;

/** A task's partitions, memory and cached values, which are alike in a cluster and in a process. */
public abstract class AbstractTaskContext implements TaskContext {
  protected final TaskPartitions partitions;
  protected final TaskMemory.Lease lease;
  protected final List<FileRef> saved = Collections.synchronizedList(new ArrayList<>());
  private final String run;
  private final RunCache cache;
  private final long memory;

  protected AbstractTaskContext(
      String run, TaskPartitions partitions, RunCache cache, TaskMemory memory) {
    this.run = run;
    this.partitions = partitions;
    this.cache = cache;
    this.lease = memory.lease();
    this.memory = memory.share();
  }

  protected abstract <T> T fetchDecision(String name, Class<T> type);

  /** Runs a wait for another task. */
  protected abstract void block(Runnable wait);

  @Override
  public Partitions input(int position) {
    return partitions.input(position);
  }

  @Override
  public PartitionWriter output(int count) {
    return output(count, PartitionSet.NO_PARTITION);
  }

  @Override
  public PartitionWriter output(int count, int readOnce) {
    return partitions.output(count, readOnce);
  }

  @Override
  public Scratch scratch(int count) {
    return partitions.scratch(count);
  }

  @Override
  public <T> T decision(String name, Class<T> type) {
    RunCache.Key key = RunCache.Key.ofDecision(run, name);
    return type.cast(cache.get(key, () -> fetchDecision(name, type), _ -> 0, this::block));
  }

  @Override
  public <T> T cached(String key, Class<T> type, Supplier<T> loader, ToLongFunction<T> heapBytes) {
    return shared("value", key, type, loader, heapBytes);
  }

  @Override
  public ValueCache kept() {
    return cache.waitingThrough(this::block);
  }

  @Override
  public long memory() {
    return memory;
  }

  @Override
  public void needs(long bytes) {
    if (bytes > memory) {
      lease.enlarge(bytes, this::block);
    }
  }

  /** Loads a value once for this node's tasks of the run. */
  protected <T> T shared(
      String kind, String name, Class<T> type, Supplier<T> loader, ToLongFunction<T> heapBytes) {
    return type.cast(cache.get(new RunCache.Key(run, kind, name), loader, heapBytes, this::block));
  }
}
