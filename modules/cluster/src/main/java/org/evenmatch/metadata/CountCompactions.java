package org.evenmatch.metadata;

/** How many compactions have finished. While it stays equal, no snapshot's files change. */
public record CountCompactions() implements Query<Long> {
  @Override
  public Long read(ClusterState state) {
    return Compactions.finished(state);
  }

  @Override
  public boolean frequent() {
    return true;
  }

  @Override
  public Class<Long> answerType() {
    return Long.class;
  }
}
