package org.evenmatch.metadata;

/** Removes a data set's batches up to a number. Jobs keep the snapshots that they pinned. */
public record DropDataset(String dataset, long lastBatch) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.datasets().drop(dataset, lastBatch);
    state.files().held().free(dataset);
    state.datasets().releaseUnneeded(state.files());
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
