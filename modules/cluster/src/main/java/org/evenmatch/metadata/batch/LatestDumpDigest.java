package org.evenmatch.metadata.batch;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/** The digest of the upload that a source's latest dump came from, or else an empty text. */
public record LatestDumpDigest(String dataset, String source) implements Query<String> {
  @Override
  public String read(ClusterState state) {
    return state.datasets().batches(dataset).dumpDigest(source).orElse("");
  }

  @Override
  public Class<String> answerType() {
    return String.class;
  }
}
