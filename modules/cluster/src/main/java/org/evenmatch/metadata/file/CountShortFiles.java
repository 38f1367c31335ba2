package org.evenmatch.metadata.file;

import java.util.Map;
import java.util.function.Predicate;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DurabilityRule;
import org.evenmatch.metadata.FileLocations;
import org.evenmatch.metadata.Query;

/**
 * Counts one holder's files whose live copies are not durable. A node's copies are live if it is
 * among {@code boots} and has compared its disk with the table since that start.
 *
 * @param boots the current start of each node whose copies may count, by id
 */
public record CountShortFiles(Map<String, String> boots, String holder) implements Query<Long> {
  @Override
  public Long read(ClusterState state) {
    FileLocations files = state.files().locations();
    Predicate<String> live = node -> files.ledger(node).boot().equals(boots.get(node));
    DurabilityRule rule = DurabilityRule.of(state.members());
    return files.placements().stream()
        .filter(placement -> placement.holders().contains(holder))
        .filter(placement -> !rule.isDurable(placement.holders().stream().filter(live).toList()))
        .mapToLong(FileLocations.Placement::files)
        .sum();
  }

  @Override
  public Class<Long> answerType() {
    return Long.class;
  }
}
