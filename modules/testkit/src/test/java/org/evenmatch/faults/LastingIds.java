package org.evenmatch.faults;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rule that gives entities their ids, for one data set. A table has each record's id. */
final class LastingIds {
  /** The entity is named by its first member. */
  private record Overlap(String oldId, String entity) {}

  /** Every id so far, with its place in the order of issue. */
  private final Map<String, Integer> issued = new HashMap<>();

  /** Tells how the next table does not follow from the one before and from its entities. */
  void check(
      Map<String, String> before,
      Collection<List<String>> entities,
      Map<String, String> after,
      Consumer<String> wrong) {
    Map<String, String> kept = pair(before, entities);
    Map<String, String> expected = new TreeMap<>();
    for (List<String> entity :
        entities.stream().sorted(Comparator.comparing(List::getFirst)).toList()) {
      String first = entity.getFirst();
      String id = kept.getOrDefault(first, after.getOrDefault(first, "a new id"));
      if (!kept.containsKey(first) && issued.putIfAbsent(id, issued.size()) != null) {
        wrong.accept("issued " + id + " again");
      }
      entity.forEach(member -> expected.put(member, id));
    }
    if (!expected.equals(after)) {
      wrong.accept("differs in " + differences(expected, after));
    }
  }

  /** The rows of {@code changes}. */
  static Set<List<String>> differences(Map<String, String> old, Map<String, String> now) {
    return Stream.concat(old.keySet().stream(), now.keySet().stream())
        .map(id -> List.of(id, old.getOrDefault(id, ""), now.getOrDefault(id, "")))
        .filter(row -> !row.get(1).equals(row.get(2)))
        .collect(Collectors.toSet());
  }

  /** The entities that keep an id. */
  private Map<String, String> pair(Map<String, String> before, Collection<List<String>> entities) {
    Map<Overlap, Integer> shared = new HashMap<>();
    for (List<String> entity : entities) {
      entity.stream()
          .filter(before::containsKey)
          .map(member -> new Overlap(before.get(member), entity.getFirst()))
          .forEach(overlap -> shared.merge(overlap, 1, Integer::sum));
    }
    Comparator<Overlap> order =
        Comparator.comparingInt((Overlap each) -> -shared.get(each))
            .thenComparingInt(each -> issued.getOrDefault(each.oldId(), -1))
            .thenComparing(Overlap::entity);
    Map<String, String> kept = new HashMap<>();
    Set<String> taken = new HashSet<>();
    for (Overlap overlap : shared.keySet().stream().sorted(order).toList()) {
      if (!kept.containsKey(overlap.entity()) && taken.add(overlap.oldId())) {
        kept.put(overlap.entity(), overlap.oldId());
      }
    }
    return kept;
  }
}
