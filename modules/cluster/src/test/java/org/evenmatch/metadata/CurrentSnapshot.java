package org.evenmatch.metadata;

import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.batch.CurrentBatches;

/** A data set as it is now. Nothing pins it, so a later change may take its files away. */
public record CurrentSnapshot(String dataset) implements Query<Snapshot> {
  @Override
  public Snapshot read(ClusterState state) {
    state.datasets().requireKnown(dataset);
    return new CurrentBatches(dataset, null, null, Integer.MAX_VALUE).read(state).batches();
  }

  @Override
  public Class<Snapshot> answerType() {
    return Snapshot.class;
  }
}
