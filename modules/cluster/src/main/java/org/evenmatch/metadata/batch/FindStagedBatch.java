package org.evenmatch.metadata.batch;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.StagedBatch;
import org.jspecify.annotations.Nullable;

/** Finds an upload that was overtaken and waits for its client. */
public record FindStagedBatch(String upload) implements Query<FindStagedBatch.Answer> {
  /** The batch, unless it has been confirmed or given up, and the {@link DatasetPosition}. */
  public record Answer(@Nullable StagedBatch staged, long position) {}

  @Override
  public Answer read(ClusterState state) {
    return new Answer(state.datasets().staged(upload), state.datasets().sequence());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
