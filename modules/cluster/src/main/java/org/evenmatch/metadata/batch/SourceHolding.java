package org.evenmatch.metadata.batch;

import java.util.Set;
import java.util.TreeSet;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;

/** What one source has loaded. */
public record SourceHolding(String source) implements Query<SourceHolding.Answer> {
  /**
   * Its part of the cluster.
   *
   * @param datasets those in which it has a batch
   * @param bytes of one copy of those batches
   */
  public record Answer(Set<String> datasets, long bytes) {}

  @Override
  public Answer read(ClusterState state) {
    DatasetTable table = state.datasets();
    Set<String> datasets = new TreeSet<>();
    long bytes = 0;
    for (String dataset : table.stored()) {
      for (BatchList.Entry entry : table.batches(dataset).allOf(source)) {
        if (entry.current()) {
          datasets.add(dataset);
          bytes += entry.batch().bytes();
        }
      }
    }
    return new Answer(datasets, bytes);
  }

  @Override
  public boolean frequent() {
    return true;
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
