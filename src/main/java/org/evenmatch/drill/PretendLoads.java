package org.evenmatch.drill;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evenmatch.base.Parallel;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.PretendBatches;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.BeginUpload;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.CommitBatch;
import org.evenmatch.metadata.DatasetTable;

/** Confirms the night's batches, five a worker, without storing their files. */
public record PretendLoads(int workers) {
  public static final String DATASET = "night";

  private static final int RECORDS_A_WORKER = 900_000;

  /** A worker's batches, in twentieths of its records. */
  private static final int[] SHARES = {15, 2, 1, 1, 1};

  public static String id(int worker) {
    return HexFormat.of().toHexDigits((long) worker);
  }

  long records() {
    return (long) workers * RECORDS_A_WORKER;
  }

  /** Logs the first loads, or their changes, so many at once. */
  public void load(Consumer<Command<?>> log, int atOnce, boolean changes) {
    List<Integer> batches = IntStream.range(0, workers * SHARES.length).boxed().toList();
    Parallel.map(batches, atOnce, batch -> confirm(log, batch, changes));
  }

  private Batch confirm(Consumer<Command<?>> log, int number, boolean changes) {
    String id =
        "upload-%016x".formatted(new SplittableRandom(2L * number + (changes ? 1 : 0)).nextLong());
    int worker = number / SHARES.length;
    int rows = RECORDS_A_WORKER / 20 * SHARES[number % SHARES.length];
    AtomicInteger files = new AtomicInteger();
    Batch batch =
        PretendBatches.of(
            "lib%05d".formatted(number),
            changes ? PretendBatches.replaced(rows) : rows,
            () -> file(id, worker, files.getAndIncrement()));
    DatasetTable.Upload upload = new DatasetTable.Upload(id, DATASET, id, id(worker));
    log.accept(new BeginUpload(upload, false));
    log.accept(new CommitBatch(upload, batch, 0, 0, null));
    return batch;
  }

  /** A worker's n-th file, held by it and two others. */
  FileRef file(String owner, int worker, int number) {
    int step = 1 + number % 4;
    return new FileRef(
        FileNames.of(owner, id(worker) + "-" + Integer.toString(number, Character.MAX_RADIX)),
        1 << 20,
        IntStream.range(0, 3).mapToObj(i -> id((worker + i * step) % workers)).toList());
  }
}
