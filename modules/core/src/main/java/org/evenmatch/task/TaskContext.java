package org.evenmatch.task;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ValueCache;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;

/** What a running {@link Work} may use. Only the task's own thread calls it. */
public interface TaskContext {
  /**
   * One input's records: for each partition in the order of the producing tasks, then of writing.
   * They come in chunks of whole records, which are never changed and may be kept.
   */
  interface Partitions {
    void read(int partition, Consumer<ByteReader> chunks);
  }

  /** The task's local, unreplicated output. It spills to disk and ends when the task returns. */
  interface PartitionWriter {
    /** Appends one record, which must show where it ends. */
    void write(int partition, byte[] record, int offset, int length);
  }

  /** Partitions for the task's own use, which spill like its output. Reading ends the writing. */
  interface Scratch extends PartitionWriter, Partitions, AutoCloseable {
    @Override
    void close();
  }

  /** Fetches the task's input of this position, spilling what memory cannot hold. */
  Partitions input(int position);

  PartitionWriter output(int partitions);

  /**
   * An output of which one partition has a single reader. Once that has finished on this worker,
   * the partition makes room for others, and a repeat of the reader finds the output lost.
   */
  PartitionWriter output(int partitions, int readOnce);

  Scratch scratch(int partitions);

  FileSource files();

  /** Stores files, which are accepted with the task, in the order of saving. */
  FileSink sink();

  /** Like {@link #sink}, for files that many nodes read: each goes to other holders. */
  default FileSink spreadingSink() {
    return sink();
  }

  /** A value that the flow decided. A worker fetches it once. */
  <T> T decision(String name, Class<T> type);

  /** Shares a value between this run's tasks on this worker while memory allows. */
  <T> T cached(String key, Class<T> type, Supplier<T> loader, ToLongFunction<T> heapBytes);

  /** What this worker keeps beyond the run, for later runs and for requests. */
  default ValueCache kept() {
    return ValueCache.NONE;
  }

  /** The heap that this task may use, in bytes. */
  long memory();

  /**
   * Announces that the task is about to hold this much. If that is more than {@link #memory}, it
   * waits for more, or to be the node's only running task. A loader of a cached value must not call
   * this.
   */
  default void needs(long bytes) {}

  /** Adds to the worker's count of scored pairs, and throws if the task should stop. */
  void progress(long comparisons);
}
