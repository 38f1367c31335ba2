package org.evenmatch.metadata.file;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DurabilityRule;
import org.evenmatch.metadata.FileLocations;
import org.evenmatch.metadata.Query;

/**
 * The lists of holders on which a file is not durable, by the copies that count.
 *
 * @param boots by the id of each node that answers, its process. Its copies count once that process
 *     has compared its disk with the table.
 * @param resting nodes whose copies count although they are away
 */
public record ListWeakPlacements(Map<String, String> boots, Set<String> resting)
    implements Query<ListWeakPlacements.Answer> {
  /** Files are on these holders, of which only some count. */
  public record Weak(List<String> holders, List<String> counting) {}

  public record Answer(List<Weak> placements) {}

  @Override
  public Answer read(ClusterState state) {
    FileLocations table = state.files().locations();
    Set<String> counting = new HashSet<>(resting);
    boots.forEach(
        (node, boot) -> {
          if (table.ledger(node).boot().equals(boot)) {
            counting.add(node);
          }
        });
    DurabilityRule rule = DurabilityRule.of(state.members());
    return new Answer(
        table.doubtfulPlacements(rule, counting::contains).stream()
            .map(placement -> new Weak(placement.holders(), placement.holdersAmong(counting)))
            .filter(it -> !rule.isDurable(it.counting))
            .toList());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
