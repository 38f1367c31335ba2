package org.evenmatch.metadata.batch;

import java.util.Map;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.ProgressTable;
import org.evenmatch.metadata.Query;

/** The marks that a source's batches have set. An unknown source has none, at version 0. */
public record SourceProgress(String dataset, String source)
    implements Query<SourceProgress.Answer> {
  /** The marks are in the order in which they were set. */
  public record Answer(long version, Map<String, String> marks) {}

  @Override
  public Answer read(ClusterState state) {
    ProgressTable.Progress progress = state.datasets().progress().of(dataset, source);
    return new Answer(progress.version(), progress.marks());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
