package org.evenmatch.match;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.task.Task;

/**
 * The light tasks that need no plan, one for each shard. Their blocks are so small beside a
 * thread's tiles that hashing spreads them evenly, so each shard's are scored as soon as it is
 * counted.
 *
 * @param endClass they take the size classes below this one, and there are none if it is 0
 */
record EarlyLightPlan(int endClass) {
  static final EarlyLightPlan NONE = new EarlyLightPlan(0);

  /** A block of this fraction of the tiles' pairs varies a thread's load by at most 4.4%. */
  private static final int BLOCK_SHARE = 128;

  /** A task cannot be divided, so it has at most this multiple of a thread's tiles' pairs. */
  private static final int MOST_SHARES = 4;

  private static final double NANOS_PER_ENTRY = 600;

  /** The tasks stay with their shards, so no worker may have over this multiple of the mean. */
  private static final double EVEN_SHARDS = 1.15;

  /**
   * For a job whose tiles have so many pairs, and whose other blocks so many entries.
   *
   * @param shardBalance the most buckets that one worker counts, over the mean
   */
  static EarlyLightPlan of(long tilePairs, long entries, int threads, double shardBalance) {
    if (shardBalance > EVEN_SHARDS) {
      return NONE;
    }
    double size =
        Math.min(
            Math.sqrt(2.0 * tilePairs / threads / BLOCK_SHARE),
            2.0 * MOST_SHARES * tilePairs / Math.max(1, entries));
    return new EarlyLightPlan(size > SizeClass.SMALL + 1 ? SizeClass.of((int) size) : 0);
  }

  boolean exists() {
    return endClass > 0;
  }

  LightWork work() {
    return new LightWork(null, 0, endClass, Long.MAX_VALUE, 0, 1);
  }

  /** The pairs of each of the {@link #tasks}, once the shards are counted. */
  long[] pairs(SmallBlocks blocks) {
    return blocks.shards().stream()
        .filter(blocks::isFirst)
        .mapToLong(shard -> shard.counts().owning(0, endClass).owned())
        .toArray();
  }

  List<Task<MatchSummary>> tasks(SmallBlocks blocks) {
    return IntStream.range(0, exists() ? blocks.shardCount() : 0)
        .mapToObj(blocks::pending)
        .map(
            shard ->
                new Task<>(
                        work(),
                        List.of(shard.blocks(0, endClass)),
                        shard.worker(),
                        Task.UNCOUNTED,
                        shard.entries() * NANOS_PER_ENTRY)
                    .withLocalBytes(shard.bytes()))
        .toList();
  }
}
