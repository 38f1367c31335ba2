package org.evenmatch.metadata;

import java.util.List;

/** Gives up those of some uploads that are still open, and releases batches that nothing needs. */
public record TidyDatasets(List<String> abandoned) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    abandoned.forEach(upload -> state.datasets().abandon(upload, state.files()));
    state.datasets().releaseUnneeded(state.files());
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
