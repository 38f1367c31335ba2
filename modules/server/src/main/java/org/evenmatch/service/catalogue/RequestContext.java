package org.evenmatch.service.catalogue;

import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.evenmatch.base.Waits;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.task.TaskContext;

/** Lets a request use code that reads files and sorts as a task does. It belongs to no run. */
record RequestContext(FileSource files, PartitionStore spills, long memory, WorkingMemory beyond)
    implements TaskContext {
  @Override
  public Scratch scratch(int partitions) {
    return spills.draft(partitions, memory / 4);
  }

  @Override
  public void needs(long bytes) {
    beyond.need(bytes - memory);
  }

  @Override
  public void progress(long comparisons) {
    Waits.checkInterrupt();
  }

  @Override
  public <T> T cached(String key, Class<T> type, Supplier<T> loader, ToLongFunction<T> heapBytes) {
    return loader.get();
  }

  @Override
  public Partitions input(int position) {
    throw noRun();
  }

  @Override
  public PartitionWriter output(int partitions) {
    throw noRun();
  }

  @Override
  public PartitionWriter output(int partitions, int readOnce) {
    throw noRun();
  }

  @Override
  public FileSink sink() {
    throw noRun();
  }

  @Override
  public <T> T decision(String name, Class<T> type) {
    throw noRun();
  }

  private static UnsupportedOperationException noRun() {
    return new UnsupportedOperationException("a request has no run");
  }
}
