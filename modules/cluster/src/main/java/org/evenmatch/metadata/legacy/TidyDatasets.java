package org.evenmatch.metadata.legacy;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.batch.ReleaseBatches;

/** As {@link ReleaseBatches}, but it does not begin to hold files back. */
public record TidyDatasets(List<String> abandoned) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    ReleaseBatches.release(abandoned, state);
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
