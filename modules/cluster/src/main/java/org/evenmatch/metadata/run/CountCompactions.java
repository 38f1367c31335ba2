package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Compactions;
import org.evenmatch.metadata.Query;

/** How many compactions have finished. While it stays equal, no snapshot's files change. */
public record CountCompactions() implements Query<Long> {
  @Override
  public Long read(ClusterState state) {
    return Compactions.finished(state);
  }

  @Override
  public Class<Long> answerType() {
    return Long.class;
  }
}
