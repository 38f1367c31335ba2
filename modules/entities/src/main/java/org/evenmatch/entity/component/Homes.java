package org.evenmatch.entity.component;

import org.evenmatch.entity.rows.IdView;

/**
 * The tasks that hold the records. Each has some adjacent shards of the first level, and works on
 * one after another. It gets a partition with the remainder, and then one of answers for each
 * shard.
 */
public record Homes(int count, int shardsEach) {
  public int of(IdView id) {
    return IdView.partition(id.hash(), count);
  }

  public int shards() {
    return count * shardsEach;
  }

  public ContractionLevel level() {
    return new ContractionLevel(0, shards());
  }

  public int firstShard(int home) {
    return home * shardsEach;
  }

  int partitionsEach() {
    return shardsEach + 1;
  }

  int partitions() {
    return count * partitionsEach();
  }

  int remainder(int home) {
    return home * partitionsEach();
  }

  int answers(int shard) {
    return shard + shard / shardsEach + 1;
  }
}
