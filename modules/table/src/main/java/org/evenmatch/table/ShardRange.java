package org.evenmatch.table;

/** Adjacent partitions of a stage's output, which divide the keys' hashes evenly. */
public record ShardRange(int first, int count) {
  public int end() {
    return first + count;
  }

  /** So many more shards, in the partitions that follow these. */
  public ShardRange then(int more) {
    return new ShardRange(end(), more);
  }

  public HashSpan span(int shard) {
    return HashSpan.part(shard, count);
  }
}
