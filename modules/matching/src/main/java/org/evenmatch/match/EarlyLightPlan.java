package org.evenmatch.match;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private static final EarlyLightPlan NONE = new EarlyLightPlan(0);

  /** A block of this fraction of the tiles' pairs varies a thread's load by at most 4.4%. */
  private static final int BLOCK_SHARE = 128;

  /** A task cannot be divided, so it has at most this multiple of a thread's tiles' pairs. */
  private static final int MOST_SHARES = 4;

  /** The tasks stay with their shards, so no worker may have over this multiple of the mean. */
  private static final double EVEN_SHARDS = 1.15;

  /** Counted tasks may put a worker above the mean by this share of it. */
  private static final double SPARE_SHARE = 0.03;

  /** Larger blocks could make a shard's task too long, and have few of the records. */
  private static final int MOST_COUNTED_CLASSES = SizeClass.of(512);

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

  /**
   * For a job whose keys went first, and have been counted. The tasks take the most size classes
   * that leave room for an even plan.
   */
  static EarlyLightPlan ofCounted(SmallBlocks blocks, long tilePairs, int workers) {
    List<SmallBlocks.Shard> shards = blocks.shards();
    long pairs =
        shards.stream().mapToLong(shard -> shard.counts().asking(0, SizeClass.COUNT).owned()).sum();
    if (pairs == 0 || !blocks.tooLarge().isEmpty()) {
      return NONE;
    }
    double most = (pairs + SPARE_SHARE * (pairs + tilePairs)) / workers;
    Map<String, Long> loads = new HashMap<>();
    for (int sizeClass = 2; sizeClass < MOST_COUNTED_CLASSES; sizeClass++) {
      for (SmallBlocks.Shard shard : shards) {
        long more = shard.counts().asking(sizeClass, sizeClass + 1).owned();
        if (loads.merge(shard.home(), more, Long::sum) > most) {
          return sizeClass == 2 ? NONE : new EarlyLightPlan(sizeClass);
        }
      }
    }
    return new EarlyLightPlan(MOST_COUNTED_CLASSES);
  }

  /** The tasks of a plan that is {@link #ofCounted}. */
  List<Task<MatchSummary>> countedTasks(SmallBlocks blocks) {
    return exists() ? blocks.earlyTasks() : List.of();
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
                        blocks.costs().nanosOfEntries(shard.entries()))
                    .withLocalBytes(shard.bytes()))
        .toList();
  }
}
