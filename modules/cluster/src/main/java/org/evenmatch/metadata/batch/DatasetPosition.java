package org.evenmatch.metadata.batch;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/**
 * The number of the latest change to any data set, for {@link UnlessOvertaken} and {@code
 * UploadIds}.
 */
public record DatasetPosition() implements Query<Long> {
  @Override
  public Long read(ClusterState state) {
    return state.datasets().sequence();
  }

  @Override
  public Class<Long> answerType() {
    return Long.class;
  }
}
