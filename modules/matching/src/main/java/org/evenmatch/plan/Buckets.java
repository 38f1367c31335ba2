package org.evenmatch.plan;

import java.util.Arrays;
import org.evenmatch.analysis.GroupLimits;

/** How many buckets and shards the key exchange has. */
public final class Buckets {
  /** A bucket of this size is grouped within the processor's cache. */
  private static final long SMALL_BUCKET_BYTES = 2 << 20;

  /** More buckets than this make a producer's share of each too short to move cheaply. */
  private static final int MANY_BUCKETS = 1024;

  /** A producer sorts an eighth of its memory at a time, and a bucket should get 2 KiB of that. */
  private static final long MEMORY_PER_BUCKET = 16 << 10;

  private static final long SHARD_BYTES = 96 << 20;
  private static final long SMALL_SHARD_BYTES = 4 << 20;
  private static final int SHARDS_PER_THREAD = 4;

  private Buckets() {}

  /** The buckets for an estimate of the exchange's size. List-valued keys can pass it by far. */
  public static int count(long estimatedBytes, int threads, long taskMemory) {
    int buckets = threads * SHARDS_PER_THREAD;
    while (estimatedBytes / buckets
            > (buckets < MANY_BUCKETS
                ? SMALL_BUCKET_BYTES
                : GroupLimits.of(taskMemory).groupBytes())
        && 2L * buckets * MEMORY_PER_BUCKET <= taskMemory) {
      buckets *= 2;
    }
    return buckets;
  }

  /**
   * The first bucket of each shard, and the end. Shards get buckets by weight, and one at least.
   */
  public static int[] cut(int buckets, double[] weights) {
    double total = Arrays.stream(weights).sum();
    int[] starts = new int[weights.length + 1];
    double before = 0;
    for (int shard = 1; shard <= weights.length; shard++) {
      before += weights[shard - 1];
      starts[shard] =
          Math.clamp(
              Math.round(buckets * before / total),
              starts[shard - 1] + 1,
              buckets - (weights.length - shard));
    }
    return starts;
  }

  /**
   * The shards, from one for each of so many threads, once the exchange's size is known.
   *
   * @param leastBytes no shard is halved below this
   */
  public static int shards(long bytes, int buckets, int threads, long leastBytes) {
    int shards = threads;
    while (2L * shards <= buckets
        && bytes / shards >= 2 * leastBytes
        && bytes / shards
            > (shards < threads * SHARDS_PER_THREAD ? SMALL_SHARD_BYTES : SHARD_BYTES)) {
      shards *= 2;
    }
    return shards;
  }
}
