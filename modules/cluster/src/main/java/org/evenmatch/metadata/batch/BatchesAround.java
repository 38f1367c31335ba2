package org.evenmatch.metadata.batch;

import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/** Of a pinned snapshot, the batches that decide which ids of a range are live. */
public record BatchesAround(String pin, IdRange ids) implements Query<Snapshot> {
  @Override
  public Snapshot read(ClusterState state) {
    return state.datasets().snapshot(pin, batch -> batch.affects(ids), state.files());
  }

  @Override
  public boolean frequent() {
    return true;
  }

  @Override
  public Class<Snapshot> answerType() {
    return Snapshot.class;
  }
}
