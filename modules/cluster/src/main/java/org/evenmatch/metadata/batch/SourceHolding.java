package org.evenmatch.metadata.batch;

import java.util.Map;
import java.util.TreeMap;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;

/** What one source has loaded. */
public record SourceHolding(String source) implements Query<SourceHolding.Answer> {
  /** The bytes of one copy of its batches, in each data set in which it has any. */
  public record Answer(Map<String, Long> bytes) {}

  @Override
  public Answer read(ClusterState state) {
    DatasetTable table = state.datasets();
    Map<String, Long> bytes = new TreeMap<>();
    for (String dataset : table.stored()) {
      for (BatchList.Entry entry : table.batches(dataset).allOf(source)) {
        if (entry.current()) {
          bytes.merge(dataset, entry.batch().bytes(), Long::sum);
        }
      }
    }
    return new Answer(bytes);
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
