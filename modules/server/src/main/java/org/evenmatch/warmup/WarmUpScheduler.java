package org.evenmatch.warmup;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.evenmatch.base.Failure;
import org.evenmatch.exchange.ExchangeWarmUp;
import org.evenmatch.execution.ExecutionService;
import org.evenmatch.format.Format;
import org.evenmatch.membership.Threads;
import org.evenmatch.partition.ScratchDiskFull;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.runtime.TaskMemory;
import org.evenmatch.score.Scorers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a new node's code compiled before its first job. One small {@link JobWarmUp} loads the
 * classes, and larger ones follow whenever the node has a core to spare.
 *
 * @param loading whether the node has loads, whose clients may share its cores
 * @param crowded whether the machine has too few cores for more than the small warm-up
 */
public record WarmUpScheduler(
    ExecutionService stages,
    BooleanSupplier loading,
    ExchangeWarmUp exchange,
    Path scratch,
    int threads,
    boolean crowded) {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpScheduler.class);
  private static final int SMALL_BLOCK = 150;
  private static final int LARGE_BLOCK = 2000;
  static final int MARC_BLOCK = 700;

  /** Warm-ups for few and for many workers take turns. */
  private static final int FEW_WORKERS = 4;

  /** After so many, the compilers have little left to do. */
  static final int ROUNDS = 20;

  /** More threads optimize sooner, and beside the job. See journal/cost-of-the-first-night.md. */
  private static final int ROUNDS_OF_SEVERAL_THREADS = 6;

  private static final int LOAD_ROUNDS = 3;

  /** Real jobs of this size have done the warm-ups' work, and with the real data's branches. */
  private static final long PAIRS_OF_A_WARM_NODE = 100_000_000;

  private static final Set<Failure.Kind> NO_FAULT =
      Set.of(Failure.Kind.NOT_NOW, Failure.Kind.DISK_FULL);

  private static final Duration GLANCE = Duration.ofMillis(100);

  public void start() {
    Thread.ofPlatform().daemon().name("warm-up").start(this::run);
  }

  private void run() {
    warmUp(SMALL_BLOCK, 0);
    Scorers.warmUp();
    // Records are loaded before a job can use them.
    load(Format.CSV, Format.JSONL);
    int rounds = threads == 1 ? ROUNDS : ROUNDS_OF_SEVERAL_THREADS;
    for (int round = 1; round <= rounds && awaitJobWarmUp(); round++) {
      warmUp(LARGE_BLOCK, round);
      if (awaitJobWarmUp()) {
        Scorers.warmUpLargeTiles(round);
      }
      if (awaitJobWarmUp()) {
        int seed = round;
        attempt(() -> job(seed).onLargeRecords(MARC_BLOCK, seed));
      }
    }
    try (exchange) {
      for (int round = 1; round <= rounds && awaitJobWarmUp(); round++) {
        int seed = round;
        attempt(() -> exchange.run(seed));
      }
    }

    // A node of one core has too little time to spare for more.
    if (threads > 1) {
      load(Format.PARQUET);
    }
    LOG.info("warmed up");
  }

  private void load(Format... formats) {
    for (int round = 1; round <= LOAD_ROUNDS && !crowded; round++) {
      RecordChunk records = WarmUpRecords.make(LARGE_BLOCK, round);
      for (Format format : formats) {
        awaitSpareCore();
        attempt(() -> LoadWarmUp.run(records, format, scratch));
      }
      if (round == 1) {
        attempt(() -> LoadWarmUp.index(scratch));
      }
    }
  }

  /** Waits for a spare core, and returns whether drilling a job's code still pays. */
  private boolean awaitJobWarmUp() {
    if (crowded) {
      return false;
    }
    awaitSpareCore();
    return stages.totals().comparisons() < PAIRS_OF_A_WARM_NODE;
  }

  private void warmUp(int largestBlock, int round) {
    attempt(() -> job(round).onSmallRecords(largestBlock, round));
  }

  private JobWarmUp job(int round) {
    int workers = round % 2 == 0 ? JobWarmUp.MANY_WORKERS : FEW_WORKERS;
    return new JobWarmUp(stages.partitions(), scratch, workers, this::isIdle);
  }

  /** A warm-up may give way or lack room. Any other failure, such as a failed check, is a fault. */
  static void attempt(Runnable warmUp) {
    try {
      warmUp.run();
    } catch (RuntimeException | OutOfMemoryError e) {
      if (e instanceof ScratchDiskFull
          || TaskMemory.ranOut(e)
          || (e instanceof Failure failure && NO_FAULT.contains(failure.kind()))) {
        LOG.debug("a warm-up job ended early: {}", e.getMessage());
      } else {
        LOG.error("a warm-up job failed, which is a fault in Evenmatch", e);
      }
    }
  }

  private boolean isIdle() {
    return stages.isIdle() && !loading.getAsBoolean();
  }

  private void awaitSpareCore() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    double busyCores;
    do {
      long before = system.getProcessCpuTime();
      Threads.sleep(GLANCE);
      busyCores = (double) (system.getProcessCpuTime() - before) / GLANCE.toNanos();
    } while (busyCores > threads - 0.5 || !isIdle());
  }
}
