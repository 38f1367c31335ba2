package org.evenmatch.metadata.batch;

import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/** The snapshot that a run pinned. */
public record PinnedSnapshot(String runId) implements Query<Snapshot> {
  @Override
  public Snapshot read(ClusterState state) {
    return state.datasets().snapshot(runId, state.files());
  }

  @Override
  public Class<Snapshot> answerType() {
    return Snapshot.class;
  }
}
