package org.evenmatch.warmup;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.BatchWriter;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Manifest;
import org.evenmatch.runtime.LocalRunner;

/**
 * Plays a job and its entities on made-up records, as its leader and as all its workers, so that
 * the first real job finds the code loaded and compiled. Nothing leaves the node.
 */
final class JobWarmUp implements FileSource, FileSink {
  /** A warm-up for fewer workers also plays the rules that split entities. */
  static final int MANY_WORKERS = 8;

  private static final long TASK_MEMORY = 16 << 20;

  /** So little that the entities take several rounds, as they do on a large cluster. */
  private static final long ENTITY_MEMORY = 128 << 10;

  private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
  private final AtomicInteger fileCount = new AtomicInteger();
  private final BooleanSupplier wanted;

  private JobWarmUp(BooleanSupplier wanted) {
    this.wanted = wanted;
  }

  /**
   * Returns the pairs that it scored.
   *
   * @param partitions the node's own, as code compiled for a stand-in would be thrown away
   * @param wanted ends the warm-up with a NOT_NOW failure once it turns false
   */
  static long run(
      PartitionStore partitions,
      Path scratch,
      RecordChunk records,
      int workers,
      BooleanSupplier wanted) {
    JobWarmUp warmUp = new JobWarmUp(wanted);
    try (BatchWriter writer = new BatchWriter(warmUp, scratch, 1)) {
      writer.accept(records);
      Snapshot snapshot = new Snapshot(List.of(writer.finish(null, false)));
      MatchFlow match = new MatchFlow(WarmUpRecords.JOB, snapshot);
      LocalRunner.Finished finished =
          new LocalRunner(
                  new LocalRunner.Limits(workers, 1, TASK_MEMORY), warmUp, warmUp, partitions)
              .run(match, _ -> warmUp.giveWay());
      Manifest manifest =
          Manifest.read(warmUp, ((MatchResult) finished.commit().result()).manifest(), match.job());
      String job = WarmUpRecords.JOB + (workers < MANY_WORKERS ? WarmUpRecords.RULES : "");
      new LocalRunner(new LocalRunner.Limits(workers, 1, ENTITY_MEMORY), warmUp, warmUp, partitions)
          .run(
              new EntityFlow(snapshot, manifest, job, WarmUpRecords.MIN_SCORE),
              _ -> warmUp.giveWay());
      return finished.comparisons().values().stream().mapToLong(Long::longValue).sum();
    }
  }

  private void giveWay() {
    if (!wanted.getAsBoolean()) {
      throw Failure.notNow("the node has real work");
    }
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    byte[] content = Objects.requireNonNull(contents.get(file.name()));
    return Arrays.copyOfRange(content, offset, offset + length);
  }

  @Override
  public FileRef save(byte[] content, int length) {
    String name = "warmup." + fileCount.getAndIncrement();
    contents.put(name, Arrays.copyOf(content, length));
    return new FileRef(name, length, List.of(LocalRunner.workerId(0)));
  }
}
