package org.evenmatch.metadata.batch;

import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/**
 * The renamings that a data set has had since a pinned snapshot, oldest first.
 *
 * @param until a later pin, or null for now
 */
public record RenamingsSince(String pin, @Nullable String until) implements Query<Renaming[]> {
  @Override
  public Renaming[] read(ClusterState state) {
    DatasetTable table = state.datasets();
    DatasetTable.Pin earlier = table.requirePin(pin);
    long later = until == null ? table.sequence() : table.requirePin(until).sequence();
    return table.renamings().between(earlier.dataset(), earlier.sequence(), later).stream()
        .map(each -> withHolders(each, state))
        .toArray(Renaming[]::new);
  }

  static Renaming withHolders(Renaming renaming, ClusterState state) {
    return renaming.withFiles(file -> state.files().find(file.name()).orElse(file));
  }

  @Override
  public Class<Renaming[]> answerType() {
    return Renaming[].class;
  }
}
