package org.evenmatch.metadata;

import org.evenmatch.dataset.Snapshot;

/** A data set as it is now. Nothing pins it, so a later change may take its files away. */
public record CurrentSnapshot(String dataset) implements Query<Snapshot> {
  @Override
  public Snapshot read(ClusterState state) {
    return state.datasets().currentSnapshot(dataset, state.files());
  }

  @Override
  public Class<Snapshot> answerType() {
    return Snapshot.class;
  }
}
