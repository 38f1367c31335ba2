package org.evenmatch.metadata.batch;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/** Whether the {@link DatasetPosition} may ever have had a value. */
public record HadPosition(long position) implements Query<Boolean> {
  @Override
  public Boolean read(ClusterState state) {
    return state.datasets().hadPosition(position);
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
