package org.evenmatch.runtime;

import java.util.EnumMap;
import java.util.Map;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryBudget.Quota;
import org.evenmatch.base.MemoryUse;

/**
 * The quotas of a process's {@link MemoryBudget}. The limits say what a use gets when it is alone,
 * and add up to more than the heap. The budget keeps their sum within three quarters of it. The
 * last quarter is for Raft, the metadata, heartbeats, connections and the collector.
 *
 * @param memory the bytes of the heap
 * @param tasks what all running tasks may use together
 * @param task what each may use. If that leaves too little for a task a slot, fewer run at once.
 */
public record MemoryPlan(long memory, long partitions, long cache, long tasks, long task) {
  /** What a process needs before it runs any task. */
  private static final long BASE = 48 << 20;

  /** A segment with a sorter's buffers, or a scorer with a result file. */
  private static final long LEAST_TASK = 20 << 20;

  /** Until tasks have this much, they come before partitions, which can go to disk. */
  private static final long ENOUGH_FOR_TASKS = 128 << 20;

  /** A chunk of records with its compressed copy. A look-up works in steps of this size too. */
  private static final long CHUNK = 16 << 20;

  /** Enough for nearly every request that outgrows its share, so that few must ask twice. */
  private static final long OVERSIZE = 256 << 20;

  /** A node keeps so many idle scorers for searches, and any further search must make its own. */
  private static final int SEARCHES = 16;

  /** The plan for a heap of {@code memory} bytes, and for up to {@code slots} tasks at once. */
  public static MemoryPlan of(long memory, int slots) {
    long heap = Math.max(memory - BASE, memory / 2);
    long tasks = Math.max(heap * 30 / 100, Math.min(heap / 2, ENOUGH_FOR_TASKS));
    long atOnce = Math.clamp((tasks + LEAST_TASK / 4) / LEAST_TASK, 1, slots);
    return new MemoryPlan(memory, heap * 58 / 100 - tasks, heap / 10, tasks, tasks / atOnce);
  }

  /** The bytes of a heap that no reservation takes. The metadata may grow to as many. */
  public static long outsideBudget(long memory) {
    return memory / 4;
  }

  /** How many exports a node with this heap serves at once. */
  public static int exportsAtOnce(long memory) {
    return Math.clamp(memory / (96 << 20), 2, 64);
  }

  /** How many inputs, or pages of output, the library handles at once. No budget counts them. */
  public static int streamsAtOnce(long memory, int threads) {
    return Math.clamp(memory / (1 << 30), 1, threads);
  }

  /** A new budget for a node, which loads, computes and answers requests at the same time. */
  public MemoryBudget nodeBudget(int threads) {
    Map<MemoryUse, Quota> quotas = loadQuotas(threads);
    quotas.put(MemoryUse.CACHE, Quota.upTo(cache));
    quotas.put(MemoryUse.UNSAVED, Quota.upTo(memory / 32));
    quotas.put(MemoryUse.RUN, Quota.upTo(memory / 16));
    quotas.put(MemoryUse.TASK, new Quota(task, task, tasks));
    Quota exports = Quota.shares(unit() * 3 / 2, exportsAtOnce(memory));
    quotas.put(MemoryUse.EXPORT, exports);
    // A small heap has no room for another floor. A search then takes what the exports leave.
    long searchFloor = memory < 32 * CHUNK ? 0 : CHUNK;
    quotas.put(
        MemoryUse.SEARCH,
        new Quota(
            exports.share(), searchFloor, exports.share() * Math.min(exports.atOnce(), SEARCHES)));
    int atOnce = Math.clamp(memory / 4 / CHUNK, 2, 64);
    quotas.put(MemoryUse.LOAD, Quota.shares(unit(), atOnce));
    quotas.put(MemoryUse.OVERSIZE, new Quota(Math.min(memory / 2, OVERSIZE), 0, memory / 4));
    quotas.put(
        MemoryUse.LOOK_UP, new Quota(unit(), unit() * Math.max(1, atOnce / 4), unit() * atOnce));
    return budget(quotas);
  }

  /** A new budget for the library. Its loads and jobs take turns, so tasks need no floor. */
  public MemoryBudget libraryBudget(int threads) {
    Map<MemoryUse, Quota> quotas = loadQuotas(threads);
    quotas.put(MemoryUse.CACHE, Quota.upTo(RunCache.capacityBeside(tasks)));
    quotas.put(MemoryUse.TASK, new Quota(task, 0, tasks));
    return budget(quotas);
  }

  private Map<MemoryUse, Quota> loadQuotas(int threads) {
    int chunks = Math.clamp(memory / 6 / CHUNK, 2, threads + 3);
    Map<MemoryUse, Quota> quotas = new EnumMap<>(MemoryUse.class);
    quotas.put(MemoryUse.READ_AHEAD, Quota.upTo(memory / 8));
    quotas.put(MemoryUse.PIECE, Quota.shares(unit(), chunks - 1));
    quotas.put(MemoryUse.PARQUET, new Quota(memory / 8, memory / 8, memory / 5));
    quotas.put(MemoryUse.CHUNK, Quota.shares(unit(), chunks));
    return quotas;
  }

  private MemoryBudget budget(Map<MemoryUse, Quota> quotas) {
    quotas.put(MemoryUse.PARTITIONS, Quota.upTo(partitions));
    return new MemoryBudget(memory - outsideBudget(memory), quotas);
  }

  /**
   * In a heap of under 256 MiB, a chunk counts for less than it may take, so that all floors fit.
   */
  private long unit() {
    return Math.clamp(memory / 16, 1, CHUNK);
  }
}
