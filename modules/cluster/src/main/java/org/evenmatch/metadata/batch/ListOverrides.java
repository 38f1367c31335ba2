package org.evenmatch.metadata.batch;

import java.util.Set;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.reference.CatalogueNames;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of a data set, oldest first.
 *
 * @param pin the run whose decisions are wanted, or null for those that stand now
 * @param ids if not null, only the decisions that name one of these records
 */
public record ListOverrides(String dataset, @Nullable String pin, @Nullable Set<String> ids)
    implements Query<Decision[]> {
  @Override
  public Decision[] read(ClusterState state) {
    DatasetTable table = state.datasets();
    if (pin == null && state.files().named().names(CatalogueNames.files(dataset)).isEmpty()) {
      table.requireKnown(dataset);
    }
    long position = pin == null ? table.sequence() : table.requirePin(pin).sequence();
    return table.overrides().at(dataset, position, ids).toArray(Decision[]::new);
  }

  @Override
  public Class<Decision[]> answerType() {
    return Decision[].class;
  }
}
