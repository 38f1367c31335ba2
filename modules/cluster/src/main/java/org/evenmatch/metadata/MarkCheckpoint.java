package org.evenmatch.metadata;

import java.util.List;

/** Notes that these nodes have a copy of the state after so many compactions. */
public record MarkCheckpoint(long compactions, List<String> holders) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.files().markCheckpoint(compactions, holders);
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
