package org.evenmatch.stage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.evenmatch.base.Parallel;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.PretendBatches;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.BeginUpload;
import org.evenmatch.metadata.CommitBatch;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.plan.NightMatrix;

/** Confirms the night's batches, five a worker, without storing their files. */
record PretendLoads(int workers) {
  static final String DATASET = "night";

  /** A worker's batches, in twentieths of its records. */
  private static final int[] SHARES = {15, 2, 1, 1, 1};

  long records() {
    return (long) workers * NightMatrix.RECORDS_A_WORKER;
  }

  void load(Metadata metadata, boolean changes) {
    List<Integer> batches = IntStream.range(0, workers * SHARES.length).boxed().toList();
    Parallel.map(batches, 256, batch -> load(metadata, batch, changes));
  }

  private Object load(Metadata metadata, int number, boolean changes) {
    String id =
        "upload-%016x".formatted(new SplittableRandom(2L * number + (changes ? 1 : 0)).nextLong());
    int worker = number / SHARES.length;
    int rows = NightMatrix.RECORDS_A_WORKER / 20 * SHARES[number % SHARES.length];
    AtomicInteger files = new AtomicInteger();
    Batch batch =
        PretendBatches.of(
            "lib%05d".formatted(number),
            changes ? PretendBatches.replaced(rows) : rows,
            () -> file(id, worker, files.getAndIncrement()));
    DatasetTable.Upload upload =
        new DatasetTable.Upload(id, DATASET, id, LeaderBenchmark.id(worker));
    metadata.submit(new BeginUpload(upload, false));
    return metadata.submit(new CommitBatch(upload, batch, 0, 0));
  }

  /** A worker's n-th file, held by it and two others. */
  FileRef file(String owner, int worker, int number) {
    int step = 1 + number % 4;
    return new FileRef(
        FileNames.of(
            owner, "%012x-%s".formatted(worker, Integer.toString(number, Character.MAX_RADIX))),
        1 << 20,
        IntStream.range(0, 3)
            .mapToObj(i -> LeaderBenchmark.id((worker + i * step) % workers))
            .toList());
  }
}
