package org.evenmatch.dataset.override;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.evenmatch.base.Failure;

/**
 * What becomes of a list of decisions when records get new ids. Each is known by its index.
 *
 * @param copies each decision that names such a record, under the new ids
 * @param repeated the decisions that say the same as a copy, each with that copy
 */
public record RenamedDecisions(Map<Integer, Decision> copies, Map<Integer, Integer> repeated) {

  /**
   * Refuses a renaming that would make decisions contradict each other. That takes a resting
   * decision that names a new id.
   *
   * @param all oldest first
   * @param newIds what takes the place of some of a decision's ids
   */
  public static RenamedDecisions of(
      List<Decision> all, IntFunction<Map<String, List<String>>> newIds) {
    RenamedDecisions renamed = new RenamedDecisions(new TreeMap<>(), new TreeMap<>());
    try {
      for (int i = 0; i < all.size(); i++) {
        Map<String, List<String>> own = newIds.apply(i);
        if (!own.isEmpty()) {
          renamed.copies.put(i, all.get(i).renamed(own));
        }
      }
      if (!renamed.copies.isEmpty()) {
        renamed.check(all);
      }
    } catch (Failure failure) {
      throw Failure.badInput(
          "an override names a new id already, and under the new ids " + failure.getMessage());
    }
    return renamed;
  }

  /** The decision that stands for one: itself, or the last copy that repeats it. */
  public int standingFor(int index) {
    Integer next = repeated.get(index);
    return next == null ? index : standingFor(next);
  }

  /** It runs inside the log, so it looks at each decision only once. */
  private void check(List<Decision> all) {
    Map<Set<List<String>>, List<Integer>> bySides = new LinkedHashMap<>();
    IntFunction<Decision> current = index -> copies.getOrDefault(index, all.get(index));
    for (int i = 0; i < all.size(); i++) {
      if (!copies.containsKey(i)) {
        // An earlier renaming may have made several alike.
        bySides.computeIfAbsent(all.get(i).sides(), _ -> new ArrayList<>(1)).add(i);
      }
    }
    copies.forEach(
        (index, copy) -> {
          for (int alike : bySides.getOrDefault(copy.sides(), List.of())) {
            Decision other = current.apply(alike);
            if (other.note().kind() != copy.note().kind()) {
              throw Failure.badInput(
                  "%s would stand against %s. Nothing was changed; take one of them back with --forget first."
                      .formatted(copy.describe(), other.describe()));
            }
            repeated.put(alike, index);
          }
          bySides.put(copy.sides(), List.of(index));
        });
    DecisionGraph.requireConsistent(
        bySides.values().stream().map(alike -> current.apply(alike.getFirst())).toList());
  }
}
