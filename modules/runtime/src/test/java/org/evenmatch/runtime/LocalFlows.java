package org.evenmatch.runtime;

import java.nio.file.Path;
import java.util.Map;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.task.Flow;

/** Runs a flow in a {@link LocalRunner} on the calling thread, with all its data in memory. */
public final class LocalFlows {
  /** The commit, and the comparisons that each worker reported, by id and idle ones too. */
  public record Finished(Flow.Commit commit, Map<String, Long> comparisons) {}

  private static final PartitionStore PARTITIONS =
      new PartitionStore("local", Path.of("target", "local-flows"), Long.MAX_VALUE / 2);

  private final LocalRunner runner;

  public LocalFlows(int workers, MemoryFiles files) {
    this(workers, 64 << 20, files);
  }

  public LocalFlows(int workers, long taskMemory, MemoryFiles files) {
    this(workers, taskMemory, files, files);
  }

  public LocalFlows(int workers, long taskMemory, FileSource source, FileSink sink) {
    runner =
        new LocalRunner(new LocalRunner.Limits(workers, 1, taskMemory), source, sink, PARTITIONS);
  }

  public Finished run(Flow flow) {
    LocalRunner.Finished finished = runner.run(flow, _ -> {});
    return new Finished(finished.commit(), finished.comparisons());
  }
}
