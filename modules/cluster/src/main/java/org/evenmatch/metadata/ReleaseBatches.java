package org.evenmatch.metadata;

import java.util.List;

/**
 * {@link TidyDatasets}, with which a log begins to hold released files back. Earlier entries replay
 * as they did.
 */
public record ReleaseBatches(List<String> abandoned) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.files().retention().startHolding();
    return new TidyDatasets(abandoned).apply(state);
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
