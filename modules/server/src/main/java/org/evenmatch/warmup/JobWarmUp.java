package org.evenmatch.warmup;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.entity.IncrementalEntityFlow;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Manifest;
import org.evenmatch.runtime.LocalRunner;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/**
 * Plays a job, its entities and their next night on made-up records, as its leader and as all its
 * workers, so that the first real job finds the code loaded and compiled. Nothing leaves the node.
 */
final class JobWarmUp implements FileSource, FileSink {
  /** A warm-up for fewer workers also plays the rules that split entities. */
  static final int MANY_WORKERS = 8;

  private static final long TASK_MEMORY = 16 << 20;

  /** So little that the entities take several rounds, as they do on a large cluster. */
  private static final long ENTITY_MEMORY = 128 << 10;

  /** The few changes touch large entities, which would otherwise be found in full. */
  private static final IncrementalEntityFlow.Limits NO_LIMITS =
      new IncrementalEntityFlow.Limits(1, 1, 400);

  /** The first warm-up is smaller, and must be short, as even a crowded machine plays it. */
  private static final int LEAST_ROWS_OF_TWO_NIGHTS = 2500;

  /** A full job, and one that has built on it if the records were enough for that. */
  record Played(LocalRunner.Finished first, LocalRunner.@Nullable Finished later) {}

  private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
  private final AtomicInteger fileCount = new AtomicInteger();
  private final List<RecordChunk> changes = new ArrayList<>();
  private final PartitionStore partitions;
  private final Path scratch;
  private final int workers;
  private final BooleanSupplier wanted;

  /**
   * Prepares one job.
   *
   * @param partitions the node's own, as code compiled for a stand-in would be thrown away
   * @param wanted ends the warm-up with a NOT_NOW failure once it turns false
   */
  JobWarmUp(PartitionStore partitions, Path scratch, int workers, BooleanSupplier wanted) {
    this.partitions = partitions;
    this.scratch = scratch;
    this.workers = workers;
    this.wanted = wanted;
  }

  /** Plays the job of the {@link WarmUpRecords}. */
  Played onSmallRecords(int largestBlock, long seed) {
    try (BatchWriter writer = new BatchWriter(this, scratch, 1)) {
      load(writer, WarmUpRecords.make(largestBlock, seed));
      String rules = workers < MANY_WORKERS ? WarmUpRecords.RULES : "";
      return play(writer, WarmUpRecords.JOB + rules, WarmUpRecords.MIN_SCORE, ENTITY_MEMORY);
    }
  }

  /** Loads {@link WarmUpMarc} records, and plays their job. */
  Played onLargeRecords(int largestBlock, long seed) {
    try (BatchWriter writer = new BatchWriter(this, scratch, 1)) {
      RecordFiles.read(
          "warmup.mrc",
          new ByteArrayInputStream(WarmUpMarc.make(largestBlock, seed)),
          ReadOptions.DEFAULT.withSource("library"),
          scratch,
          new RecordSink() {
            @Override
            public void accept(RecordChunk chunk) {
              giveWay();
              load(writer, chunk);
            }

            @Override
            public KnownRecords known() {
              return writer.known(seed % 2 == 0);
            }
          });
      return play(writer, WarmUpMarc.JOB, 0, TASK_MEMORY);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void load(BatchWriter writer, RecordChunk chunk) {
    writer.accept(chunk);
    changes.add(WarmUpChanges.of(chunk));
  }

  private Played play(BatchWriter records, String job, double minScore, long entityMemory) {
    Batch batch = records.finish(null, false);
    MatchFlow match = new MatchFlow(job, new Snapshot(List.of(batch)));
    LocalRunner.Finished first = run(match, TASK_MEMORY);
    FileRef entities =
        (FileRef) run(entityFlow(match, first, minScore), entityMemory).commit().result();

    if (batch.rows() < LEAST_ROWS_OF_TWO_NIGHTS) {
      return new Played(first, null);
    }

    var parent = new IncrementalFlow.Parent("warm-up", job, resultOf(first), match.snapshot());
    MatchFlow next = new MatchFlow(job, match.job(), new Snapshot(List.of(batch, storeChanges())));
    LocalRunner.Finished later = run(new IncrementalFlow(next, parent), TASK_MEMORY);
    var earlier =
        new IncrementalEntityFlow.Earlier(parent, List.of(), entities, List.of(resultOf(later)));
    run(
        new IncrementalEntityFlow(entityFlow(next, later, minScore), earlier, NO_LIMITS),
        TASK_MEMORY);
    return new Played(first, later);
  }

  private Batch storeChanges() {
    try (BatchWriter writer = new BatchWriter(this, scratch, 1)) {
      changes.forEach(writer);
      return writer.finish(null, false);
    }
  }

  private EntityFlow entityFlow(MatchFlow match, LocalRunner.Finished job, double minScore) {
    Manifest manifest = Manifest.read(this, resultOf(job).manifest(), match.job());
    return new EntityFlow(match.snapshot(), manifest, match.yaml(), minScore);
  }

  private static MatchResult resultOf(LocalRunner.Finished job) {
    return (MatchResult) job.commit().result();
  }

  private LocalRunner.Finished run(Flow flow, long taskMemory) {
    return new LocalRunner(new LocalRunner.Limits(workers, 1, taskMemory), this, this, partitions)
        // Without its fallback, which would hide a fault.
        .run(context -> flow.run(context), _ -> giveWay());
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
