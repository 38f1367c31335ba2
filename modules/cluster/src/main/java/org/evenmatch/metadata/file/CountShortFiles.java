package org.evenmatch.metadata.file;

import java.util.Map;
import java.util.function.Predicate;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.FileLocations;
import org.evenmatch.metadata.Query;

/**
 * Counts one holder's files that have too few live copies. A node's copies are live if it is among
 * {@code boots} and has compared its disk with the table since that start.
 *
 * @param boots the current start of each node whose copies may count, by id
 */
public record CountShortFiles(Map<String, String> boots, String holder) implements Query<Long> {
  @Override
  public Long read(ClusterState state) {
    FileLocations files = state.files().locations();
    Predicate<String> live = node -> files.ledger(node).boot().equals(boots.get(node));
    return files.unsettled(live).stream()
        .filter(file -> file.holders().contains(holder))
        .filter(file -> file.holders().stream().filter(live).count() < files.requiredCopies())
        .count();
  }

  @Override
  public Class<Long> answerType() {
    return Long.class;
  }
}
