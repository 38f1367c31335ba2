package org.evenmatch.metadata.batch;

import java.util.HashSet;
import java.util.Set;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;

/**
 * The bytes of one copy of what a source keeps beside its next batch for a data set. That includes
 * what an undo could bring back in other data sets, but not the batches that only jobs keep. The
 * tables of its renamings always count, as one snapshot keeps any number of them.
 *
 * @param dump whether that batch replaces the source
 */
public record SourceHolding(String source, String dataset, boolean dump) implements Query<Long> {
  @Override
  public Long read(ClusterState state) {
    DatasetTable table = state.datasets();
    // Successive dumps share files.
    Set<Part> parts = new HashSet<>();
    for (String each : table.stored()) {
      BatchList batches = table.batches(each);
      table.renamings().of(each, source).forEach(step -> parts.addAll(step.storedParts()));
      boolean other = !each.equals(dataset);
      if (other || !dump) {
        batches.ownOf(source).forEach(entry -> parts.addAll(entry.batch().parts()));
      }
      if (other) {
        batches.keptForUndo(source).forEach(entry -> parts.addAll(entry.batch().parts()));
      }
    }
    return parts.stream().mapToLong(Part::size).sum();
  }

  @Override
  public Class<Long> answerType() {
    return Long.class;
  }
}
