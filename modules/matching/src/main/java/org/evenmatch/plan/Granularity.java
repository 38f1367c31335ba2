package org.evenmatch.plan;

import java.util.Arrays;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.SizeClass;

/**
 * How finely the match pass cuts blocks, from the analysis's counts.
 *
 * @param subBlockSize the members of a sub-block, unless they would pass {@code subBlockBytes}
 * @param runWeight the members that are sorted together, by their weight in the matrix
 * @param taskPairs a task of tiles ends once it has this many pairs
 * @param taskNanos or once it is expected to take this long
 * @param briefNanos a task that would take less may have a few times {@code taskPairs}
 * @param joinedBytes takes the place of {@code subBlockBytes} when gathered slices are joined
 */
public record Granularity(
    int subBlockSize,
    long subBlockBytes,
    long runWeight,
    long taskPairs,
    double taskNanos,
    double briefNanos,
    long joinedBytes) {
  /** Sub-blocks are smaller only where a worker would have too few tiles for an even share. */
  private static final int MIN_SUB_BLOCK = 32;

  private static final int MAX_SUB_BLOCK = 4096;

  /** Sub-blocks pass their usual limit where a job would have more tiles than this. */
  static final int MOST_TILES = 200_000;

  /** A task's memory has room for so many sub-blocks. */
  private static final int SUB_BLOCKS_PER_TASK = 16;

  private static final long MOST_SUB_BLOCK_BYTES = 32 << 20;
  private static final long MOST_RUN_WEIGHT = 8 << 20;
  private static final long LEAST_BYTES = 8 << 10;

  /** A pair costs 13 ns in sub-blocks of 1,024 and 9 in those of 4,096, so tiles are few. */
  private static final int TILES_PER_WORKER = 16;

  /** A worker's threads need no equal shares, only something to do. */
  private static final int TILES_PER_THREAD = 6;

  /** The fastest kernel takes this many values a step, and a short remainder is dear. */
  private static final int KERNEL_STEP = 512;

  /** Each task costs the leader time, so a task takes a few tiles. */
  private static final int TASKS_PER_THREAD = 20;

  /** Short tasks let workers end together. They grow with the cluster, to spare the leader. */
  private static final double TASK_NANOS_PER_THREAD = 5e6;

  private static final double LARGE_CLUSTER_NANOS = 6e8;

  /** And with a thread's share, as a long job gains nothing from more tasks and files. */
  private static final double TASK_NANOS_PER_PAIR = 0.1;

  private static final double SHORTEST_TASK_NANOS = 3e8;
  private static final double LONGEST_TASK_NANOS = 1e9;

  /** In a large cluster, a task of cheap tiles would cost the leader more than its worker. */
  private static final double BRIEF_NANOS_PER_THREAD = 4e5;

  /** A task's synced files and its log entry cost the nodes about a fifth of this. */
  private static final double LEAST_BRIEF_NANOS = 2e8;

  private static final int BRIEF_GROWTH = 3;

  /** With more, a task of tiles gains too little from running alone. */
  private static final long AMPLE_MEMORY = 128 << 20;

  public Granularity(
      int subBlockSize,
      long subBlockBytes,
      long runWeight,
      long taskPairs,
      double taskNanos,
      double briefNanos) {
    this(subBlockSize, subBlockBytes, runWeight, taskPairs, taskNanos, briefNanos, subBlockBytes);
  }

  /** For tasks of tiles that can get so much memory if they ask. */
  public Granularity forTiles(long memory) {
    long bytes = Math.max(joinedBytes, Math.min(memory, AMPLE_MEMORY) / SUB_BLOCKS_PER_TASK);
    return new Granularity(
        subBlockSize, subBlockBytes, runWeight, taskPairs, taskNanos, briefNanos, bytes);
  }

  /** The memory that a task should ask for if its sub-blocks are stored in so many bytes, or 0. */
  public long memoryFor(long storedBytes) {
    return subBlockBytes < 2 * storedBytes * Planner.LEAST_BAND
        ? joinedBytes * SUB_BLOCKS_PER_TASK
        : 0;
  }

  /**
   * How many such sub-blocks a task holds: six times their most bytes, of which a twelfth is
   * stored.
   */
  long heldSubBlocks(long storedBytes) {
    return (memoryFor(storedBytes) > 0 ? joinedBytes : subBlockBytes) / (1 + 2 * storedBytes);
  }

  /** The pairs at which a task ends, if each takes {@code cost} nanoseconds. */
  double pairsOfTask(double cost) {
    double pairs =
        Math.clamp(briefNanos / cost, (double) taskPairs, (double) BRIEF_GROWTH * taskPairs);
    return Math.min(pairs, taskNanos / cost);
  }

  /** The same for a task whose start is dear. */
  double pairsOfLongTask(double cost) {
    return Math.min((double) BRIEF_GROWTH * taskPairs, 2 * LONGEST_TASK_NANOS / cost);
  }

  /**
   * For blocks of these weights: where cutting by bytes would give too many tiles, sub-blocks grow
   * as far as a task's memory allows.
   */
  public Granularity forWeights(long[] weights, long taskMemory) {
    double area = Arrays.stream(weights).mapToDouble(weight -> (double) weight * weight / 2).sum();
    long bytes = Math.min((long) Math.sqrt(area / MOST_TILES), taskMemory / SUB_BLOCKS_PER_TASK);
    return new Granularity(
        subBlockSize,
        Math.max(subBlockBytes, bytes),
        runWeight,
        taskPairs,
        taskNanos,
        briefNanos,
        Math.max(joinedBytes, bytes));
  }

  /** The same with sub-blocks of at most so many members. */
  public Granularity upTo(long members) {
    return new Granularity(
        Math.clamp(members, 1, subBlockSize),
        subBlockBytes,
        runWeight,
        taskPairs,
        taskNanos,
        briefNanos,
        joinedBytes);
  }

  /** The same with tasks of at most so many nanoseconds. */
  public Granularity within(double nanos) {
    return new Granularity(
        subBlockSize,
        subBlockBytes,
        runWeight,
        taskPairs,
        Math.min(taskNanos, nanos),
        briefNanos,
        joinedBytes);
  }

  /** A member that is no larger than this takes one place of a sub-block. */
  public int memberBytes() {
    return (int) Math.max(1, subBlockBytes / subBlockSize);
  }

  /** The size from which a block is worth splitting, in a job of about so many pairs. */
  static int splitSize(long pairs, int threads) {
    return Math.clamp(
        (long) Math.sqrt(2.0 * pairs / threads / CopyBound.SHARE),
        SizeClass.SMALL + 1,
        MAX_SUB_BLOCK);
  }

  /**
   * For blocks of these sizes that own {@code pairs}, on {@code threads} compute threads in all.
   */
  public static Granularity of(long pairs, int[] sizes, int threads, long taskMemory) {
    return of(pairs, sizes, threads, threads, taskMemory);
  }

  /** The same, where the threads belong to so many workers, which must get equal shares. */
  public static Granularity of(long pairs, int[] sizes, int workers, int threads, long taskMemory) {
    long share = pairs / threads;
    double places = Arrays.stream(sizes).mapToDouble(BlockTotals::pairsOf).sum();
    double least =
        Math.clamp(Math.sqrt((double) pairs / workers / TILES_PER_WORKER), 1, MIN_SUB_BLOCK);
    double tilePairs =
        Math.min((double) pairs / workers / TILES_PER_WORKER, (double) share / TILES_PER_THREAD);
    int fair = (int) Math.clamp(Math.sqrt(tilePairs), least, MAX_SUB_BLOCK);
    int subBlock =
        Math.max(
            fair > 2 * KERNEL_STEP ? fair - fair % KERNEL_STEP : fair,
            (int) Math.sqrt(places / MOST_TILES));
    double taskNanos =
        Math.clamp(
            Math.max(
                Math.min(threads * TASK_NANOS_PER_THREAD, LARGE_CLUSTER_NANOS),
                share * TASK_NANOS_PER_PAIR),
            SHORTEST_TASK_NANOS,
            LONGEST_TASK_NANOS);
    return new Granularity(
        subBlock,
        Math.clamp(taskMemory / SUB_BLOCKS_PER_TASK, LEAST_BYTES, MOST_SUB_BLOCK_BYTES),
        Math.clamp(taskMemory / 6, LEAST_BYTES, MOST_RUN_WEIGHT),
        Math.max(1, share / TASKS_PER_THREAD),
        taskNanos,
        Math.max(LEAST_BRIEF_NANOS, threads * BRIEF_NANOS_PER_THREAD));
  }
}
