package org.evenmatch.metadata.batch;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/** Several {@link CurrentBatches} in one round. */
public record CurrentBatchesOfEach(List<CurrentBatches> queries)
    implements Query<CurrentBatchesOfEach.Answer> {
  public record Answer(List<CurrentBatches.Answer> answers) {}

  @Override
  public Answer read(ClusterState state) {
    return new Answer(queries.stream().map(query -> query.read(state)).toList());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
