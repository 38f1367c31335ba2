package org.evenmatch.metadata.batch;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/** The ids of a source, or for null all ids, that standing decisions name. */
public record OverriddenIds(String dataset, @Nullable String source)
    implements Query<OverriddenIds.Answer> {
  /** The ids as they were at a position. */
  public record Answer(List<String> ids, long position) {}

  @Override
  public Answer read(ClusterState state) {
    DatasetTable table = state.datasets();
    return new Answer(table.overrides().named(dataset, source, -1), table.sequence());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
