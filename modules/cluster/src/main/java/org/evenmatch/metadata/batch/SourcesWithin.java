package org.evenmatch.metadata.batch;

import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.write.SourcePrefixes;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/** A data set's sources to which ids in a range could belong, sorted. */
public record SourcesWithin(String dataset, @Nullable IdRange ids) implements Query<String[]> {
  @Override
  public String[] read(ClusterState state) {
    return SourcePrefixes.within(ids, state.datasets().current(dataset).map(BatchList.Entry::batch))
        .toArray(String[]::new);
  }

  @Override
  public Class<String[]> answerType() {
    return String[].class;
  }
}
