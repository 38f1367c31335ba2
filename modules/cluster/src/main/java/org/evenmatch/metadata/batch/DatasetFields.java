package org.evenmatch.metadata.batch;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/** The fields that any batch of a data set has, and the readers that made its MARC fields. */
public record DatasetFields(String dataset) implements Query<DatasetFields.Answer> {
  /** An unknown data set does not exist and has no fields. */
  public record Answer(boolean exists, List<String> names, Map<Integer, Set<String>> marcSources) {
    public static Answer of(Snapshot snapshot) {
      return new Answer(
          !snapshot.batches().isEmpty(), List.copyOf(snapshot.fields()), snapshot.marcSources());
    }
  }

  @Override
  public Answer read(ClusterState state) {
    return Answer.of(
        new Snapshot(state.datasets().current(dataset).map(BatchList.Entry::batch).toList()));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
