package org.evenmatch.entity.component;

import org.evenmatch.entity.rows.IdView;

/**
 * One round of contraction. Its vertices are spread by hash over shards, and shard s has links in
 * partition 2s and questions in partition 2s + 1. The first level's questions are the snapshot's
 * records (see {@code RecordView}). A task reads some adjacent shards, so tasks are cut once the
 * level's size is known.
 */
public record ContractionLevel(int number, int shards) {
  static final int PARTITIONS_EACH = 2;

  static int links(int shard) {
    return PARTITIONS_EACH * shard;
  }

  static int questions(int shard) {
    return PARTITIONS_EACH * shard + 1;
  }

  int shardOf(long vertexHash) {
    return IdView.partition(vertexHash, shards);
  }

  /** A task that writes to this level has the partitions from here on for other uses. */
  public int partitions() {
    return PARTITIONS_EACH * shards;
  }
}
