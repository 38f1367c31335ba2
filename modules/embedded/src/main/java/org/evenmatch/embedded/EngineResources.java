package org.evenmatch.embedded;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOConsumer;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.partition.ScratchDiskFull;
import org.evenmatch.runtime.LocalFiles;
import org.evenmatch.runtime.LocalRunner;
import org.evenmatch.runtime.MemoryPlan;
import org.evenmatch.task.Flow;

/** An engine's folder, heap and threads. */
final class EngineResources implements AutoCloseable {
  static final long LEAST_MEMORY = 96 << 20;

  /** With less for each thread, the further tasks cost more than the threads gain. */
  private static final long ROWS_PER_THREAD = 500;

  private static final long BYTES_PER_THREAD = 256 << 10;

  /** Growing the heap for more takes as long as spilling, and takes the user's memory. */
  private static final long MOST_PARTITION_BYTES = 384 << 20;

  private final MemoryBudget budget;
  private final TemporaryFolder temporary;
  private final Path scratch;
  private final LocalFiles files;
  private final PartitionStore partitions;
  private final ChunkSlots slots;
  private final MemoryPlan plan;
  private final int streams;

  EngineResources(Engine.Settings settings) throws IOException {
    VectorModule.require();
    Compression.load();
    MemoryPlan whole = MemoryPlan.of(settings.memory(), settings.threads());
    long held = Math.min(whole.partitions(), MOST_PARTITION_BYTES);
    plan = new MemoryPlan(whole.memory(), held, whole.cache(), whole.tasks(), whole.task());
    streams = MemoryPlan.streamsAtOnce(settings.memory(), settings.threads());
    budget = plan.libraryBudget(settings.threads());
    slots = new ChunkSlots(budget);
    temporary = new TemporaryFolder(settings.folder());
    Path folder = temporary.path();
    scratch = Files.createDirectory(folder.resolve("scratch"));
    files = new LocalFiles(Files.createDirectory(folder.resolve("files")));
    partitions = new PartitionStore("local", folder.resolve("partitions"), budget);
  }

  MemoryBudget budget() {
    return budget;
  }

  /** See {@link MemoryPlan#streamsAtOnce}. */
  int streams() {
    return streams;
  }

  Path scratch() {
    return scratch;
  }

  ChunkSlots slots() {
    return slots;
  }

  LocalFiles files() {
    checkOpen();
    return files;
  }

  /**
   * Acts while no other thread runs a flow. Whoever runs one under a lock takes this turn first,
   * since a progress callback has the turn and may need that lock. Only the {@link Engine}'s own
   * comes before it.
   */
  synchronized <T> T inTurn(Supplier<T> action) {
    return action.get();
  }

  /** Runs one flow at a time, and keeps the files of its commit. */
  synchronized LocalRunner.Finished run(
      Flow flow, Snapshot input, ObjDoubleConsumer<String> progress) {
    try (LocalFiles.Owner sink = files().newOwner()) {
      LocalRunner.Finished finished = run(flow, input, progress, sink);
      sink.keep(finished.commit().keep());
      return finished;
    }
  }

  private synchronized LocalRunner.Finished run(
      Flow flow, Snapshot input, ObjDoubleConsumer<String> progress, LocalFiles.Owner sink) {
    LocalRunner.Listener listener =
        new LocalRunner.Listener() {
          @Override
          public void compared(long pairs) {
            checkOpen();
          }

          @Override
          public void advanced(String phase, double share) {
            progress.accept(phase, share);
          }
        };
    try {
      return new LocalRunner(limits(input), files, sink, partitions, budget).run(flow, listener);
    } catch (ScratchDiskFull e) {
      throw new Failure(Failure.Kind.DISK_FULL, temporary.path() + ": " + e.getMessage(), e);
    } catch (Failure e) {
      throw e.kind() == Failure.Kind.BAD_INPUT
          ? new Failure(Failure.Kind.JOB_ENDED, "the job failed: " + e.getMessage(), e)
          : e;
    } finally {
      noteNewFiles();
    }
  }

  /** Runs a flow whose files last only until a reader of its result returns. */
  void runBriefly(Flow flow, Snapshot input, IOConsumer<Object> reader) throws IOException {
    try (LocalFiles.Owner sink = files().newOwner()) {
      reader.accept(run(flow, input, (_, _) -> {}, sink).commit().result());
    }
  }

  void noteNewFiles() {
    temporary.noteNewFiles();
  }

  @Override
  public void close() throws IOException {
    temporary.close();
  }

  private LocalRunner.Limits limits(Snapshot input) {
    long worthwhile =
        Math.max(input.rows() / ROWS_PER_THREAD, input.rawBytes(input.fields()) / BYTES_PER_THREAD);
    int threads = Math.clamp(worthwhile, 1, (int) (plan.tasks() / plan.task()));
    return new LocalRunner.Limits(1, threads, plan.task());
  }

  private void checkOpen() {
    if (temporary.isDeleted()) {
      throw Failure.notNow("the engine is closed");
    }
  }
}
