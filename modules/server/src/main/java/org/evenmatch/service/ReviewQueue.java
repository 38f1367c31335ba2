package org.evenmatch.service;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.dataset.override.Decision;

/**
 * Turns the pairs near a threshold into the cases that nobody has decided. A case is two entities,
 * or one entity with its weakest match, so the copies of a record bring no further work.
 */
public final class ReviewQueue {
  /** The entities of a larger side are told from those of its records that are in some pair. */
  private static final int FEW_RECORDS = 10;

  /** Two entities, or one twice, with their pair that is nearest to the threshold. */
  public record Case(String idL, String idR, double score, String entityL, String entityR) {
    private Set<String> entities() {
      return both(entityL, entityR);
    }
  }

  private final Map<String, Optional<String>> entities = new HashMap<>();
  private final Function<String, Optional<String>> entityOf;

  private ReviewQueue(Function<String, Optional<String>> entityOf) {
    this.entityOf = entityOf;
  }

  /**
   * The open cases, nearest first.
   *
   * @param entityOf a record's published entity
   * @param naming the decisions that name any of some records
   */
  public static List<Case> of(
      NearestPairs nearest,
      Function<String, Optional<String>> entityOf,
      Function<Set<String>, List<Decision>> naming) {
    return new ReviewQueue(entityOf).open(nearest, naming);
  }

  private List<Case> open(NearestPairs nearest, Function<Set<String>, List<Decision>> naming) {
    List<Case> all = nearest.pairs().stream().flatMap(pair -> placed(pair).stream()).toList();
    Set<String> records = Set.copyOf(entities.keySet());
    Map<Set<String>, Case> cases = new LinkedHashMap<>();
    all.stream()
        .filter(each -> each.score >= nearest.threshold() || each.entities().size() == 2)
        .forEach(each -> cases.putIfAbsent(each.entities(), each));

    Set<Set<String>> joined = new HashSet<>();
    for (Decision decision : naming.apply(records)) {
      Set<String> others = entitiesOf(decision.right(), records);
      for (String one : entitiesOf(decision.left(), records)) {
        others.stream()
            .filter(other -> !(decision.joins() && one.equals(other)))
            .forEach(other -> cases.remove(both(one, other)));
      }
      if (decision.joins()) {
        joined.add(both(decision.left().getFirst(), decision.right().getFirst()));
      }
    }
    // Whoever confirms a match has said nothing of a weaker one in its entity.
    for (Case each : all) {
      if (joined.contains(both(each.idL, each.idR))) {
        cases.computeIfPresent(
            each.entities(), (_, weakest) -> weakest.score < each.score ? weakest : null);
      }
    }
    return List.copyOf(cases.values());
  }

  private Optional<Case> placed(NearestPairs.Near pair) {
    return entity(pair.idL())
        .flatMap(
            left ->
                entity(pair.idR())
                    .map(right -> new Case(pair.idL(), pair.idR(), pair.score(), left, right)));
  }

  private Set<String> entitiesOf(List<String> side, Set<String> records) {
    return side.stream()
        .filter(id -> side.size() <= FEW_RECORDS || records.contains(id))
        .flatMap(id -> entity(id).stream())
        .collect(Collectors.toSet());
  }

  private Optional<String> entity(String record) {
    return entities.computeIfAbsent(record, entityOf);
  }

  private static Set<String> both(String one, String other) {
    return Stream.of(one, other).collect(Collectors.toUnmodifiableSet());
  }
}
