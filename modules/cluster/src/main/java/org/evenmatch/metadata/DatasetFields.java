package org.evenmatch.metadata;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;

/** The fields that any batch of a data set has. */
public record DatasetFields(String dataset) implements Query<DatasetFields.Answer> {
  /** An unknown data set does not exist and has no fields. */
  public record Answer(boolean exists, List<String> names) {
    public Optional<Set<String>> fields() {
      return exists ? Optional.of(new LinkedHashSet<>(names)) : Optional.empty();
    }
  }

  @Override
  public Answer read(ClusterState state) {
    List<Batch> batches = state.datasets().current(dataset).map(BatchList.Entry::batch).toList();
    return new Answer(!batches.isEmpty(), List.copyOf(new Snapshot(batches).fields()));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
