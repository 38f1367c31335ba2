package org.evenmatch.metadata.batch;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/** Whether a source's latest dump came from an upload with this digest. */
public record IsLatestDump(String dataset, String source, String digest) implements Query<Boolean> {
  @Override
  public Boolean read(ClusterState state) {
    return state.datasets().batches(dataset).hasDump(source, digest);
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
