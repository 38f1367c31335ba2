package org.evenmatch.metadata;

import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;

/**
 * Sums over some batches.
 *
 * @param records those that each batch added, including any that later batches replace or delete
 * @param bytes the size of one copy
 */
public record BatchCounts(int batches, long records, long deletions, long bytes) {
  public static BatchCounts of(List<Batch> batches) {
    return new BatchCounts(
        batches.size(),
        new Snapshot(batches).rows(),
        batches.stream().mapToLong(Batch::deletions).sum(),
        batches.stream().mapToLong(Batch::bytes).sum());
  }
}
