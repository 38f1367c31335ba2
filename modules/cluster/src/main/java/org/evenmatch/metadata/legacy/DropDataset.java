package org.evenmatch.metadata.legacy;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.batch.DropDatasetOnce;

/** As {@link DropDatasetOnce}, but a batch number in place of a key spares later batches. */
public record DropDataset(String dataset, long lastBatch) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    DropDatasetOnce.drop(dataset, lastBatch, false, state);
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
