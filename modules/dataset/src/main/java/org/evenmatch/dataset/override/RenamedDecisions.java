package org.evenmatch.dataset.override;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;

/**
 * What becomes of the standing decisions when records get new ids.
 *
 * @param copies each decision that names such a record, and its copy under the new ids
 * @param resting the ids that no record had, and that one has now taken
 * @param repeated the other decisions that say the same as a copy, and so end
 */
public record RenamedDecisions(
    Map<Decision, Decision> copies, Set<String> resting, Set<Decision> repeated) {
  /**
   * Refuses a renaming that would make decisions contradict each other. That takes a resting
   * decision that names a new id.
   *
   * @param standing all of them, oldest first
   * @param ids has a resting id that a record takes under itself
   * @param moves whether one of a decision's ids follows the renaming
   */
  public static RenamedDecisions of(
      Collection<Decision> standing, Map<String, String> ids, BiPredicate<Decision, String> moves) {
    Set<String> resting =
        ids.keySet().stream().filter(id -> id.equals(ids.get(id))).collect(Collectors.toSet());
    RenamedDecisions renamed = new RenamedDecisions(new HashMap<>(), resting, new HashSet<>());
    try {
      for (Decision decision : standing) {
        Map<String, String> own =
            decision
                .ids()
                .filter(id -> ids.containsKey(id) && moves.test(decision, id))
                .collect(Collectors.toMap(id -> id, ids::get));
        if (!own.isEmpty()) {
          renamed.copies.put(decision, decision.renamed(own));
        }
      }
      if (!renamed.copies.isEmpty()) {
        renamed.check(standing);
      }
    } catch (Failure failure) {
      throw Failure.badInput(
          "an override names a new id already, and under the new ids " + failure.getMessage());
    }
    return renamed;
  }

  private void check(Collection<Decision> standing) {
    DecisionGraph graph = new DecisionGraph();
    standing.stream().filter(decision -> !copies.containsKey(decision)).forEach(graph::add);
    for (Decision decision : standing) {
      Decision copy = copies.get(decision);
      if (copy != null) {
        for (Decision other : graph.replacedBy(copy)) {
          if (other.note().kind() != copy.note().kind()) {
            throw Failure.badInput(
                "%s would stand against %s. Nothing was changed; take one of them back with --forget first."
                    .formatted(copy.describe(), other.describe()));
          }
          repeated.add(other);
          graph.remove(other);
        }
        graph.add(copy);
      }
    }
  }
}
