package org.evenmatch.entity.explain;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.explain.EntityExplanation.Conflict;
import org.evenmatch.entity.explain.EntityExplanation.Decided;
import org.evenmatch.entity.explain.EntityExplanation.Match;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.EntitySet.Entity;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.EntityRules;

/**
 * Explains stored entities from the pairs of a few records. It starts no run.
 *
 * @param overrides gives the job's decisions that name one of some records, but no join that rests
 */
public record EntityExplainer(
    FileSource files,
    EntitySet set,
    EntityRules rules,
    double minScore,
    Pairs pairs,
    Function<Set<String>, List<Decision>> overrides) {
  /**
   * A search takes a decision to join for a match with this score, as it goes before all others.
   */
  private static final double DECIDED = Double.POSITIVE_INFINITY;

  /** Of a larger entity, only the first members in id order are considered. */
  private static final int MAX_MEMBERS = 100_000;

  /**
   * Parted records of a larger component take several full lists, which outgrow a request's share.
   */
  private static final int FEW_MEMBERS = 10_000;

  public static final Semaphore LARGE_SEARCHES =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / (120 << 20), 1, 64), true);

  /** Reads a job's pairs. */
  public interface Pairs {
    /** Visits once each stored pair with one of the ids and at least the score. */
    void of(List<String> ids, double minScore, PairVisitor visitor);

    /**
     * The first pair that scores below the limit, whether it shares a key or not, in the order of
     * the left list and then of the right.
     */
    Optional<Match> firstBelow(List<String> left, List<String> right, double limit);
  }

  /** Takes a pair, whose left id comes first in UTF-8 byte order. */
  public interface PairVisitor {
    void accept(String left, String right, double score);
  }

  /** Both records must be in the job's snapshot. */
  public EntityExplanation explain(String one, String other) {
    Entity left = set.entityOf(files, one, 0).orElseThrow();
    Entity right = set.entityOf(files, other, 0).orElseThrow();
    Entity component = set.splitComponentOf(files, one, 0).orElse(null);
    if (left.id().equals(right.id())) {
      List<Match> chain = chain(component == null ? left : component, entityOf(one), one, other);
      return new EntityExplanation(left.id(), right.id(), true, true, chain, null);
    }
    if (component == null
        || set.splitComponentOf(files, other, 0)
            .filter(found -> found.id().equals(component.id()))
            .isEmpty()) {
      Conflict decided = decidedApart(List.of(one), List.of(other)).orElse(null);
      return new EntityExplanation(left.id(), right.id(), false, false, List.of(), decided);
    }
    int turns = component.size() > FEW_MEMBERS ? 1 : 0;
    if (turns > 0) {
      Waits.acquire(LARGE_SEARCHES, turns);
    }
    try {
      return explainParted(component, left, right, one, other);
    } finally {
      LARGE_SEARCHES.release(turns);
    }
  }

  private EntityExplanation explainParted(
      Entity component, Entity left, Entity right, String one, String other) {
    // A list of members may take 12 MiB, so each is read only when its turn comes.
    Entity listed = set.splitComponentOf(files, one, MAX_MEMBERS).orElseThrow();
    boolean whole = listed.members().size() == listed.size();
    List<Match> chain = chain(component, listed, one, other);
    List<String> members = startingWith(one, entityOf(one));
    Conflict conflict =
        conflict(component, members, startingWith(other, entityOf(other)))
            .or(() -> whereChainLeaves(component, members, chain))
            .or(() -> remainingRule(whole))
            .orElse(null);
    return new EntityExplanation(left.id(), right.id(), false, true, chain, conflict);
  }

  private Entity entityOf(String record) {
    return set.entityOf(files, record, MAX_MEMBERS).orElseThrow();
  }

  /** A chain within a group, which is the component or one of its entities. */
  private List<Match> chain(Entity component, Entity group, String from, String to) {
    List<Match> chain = search(component, group, from, to);
    Set<String> starts =
        chain.stream()
            .filter(EntityExplainer::isDecided)
            .map(Match::from)
            .collect(Collectors.toSet());
    Map<Set<String>, Decided> joins = new HashMap<>();
    joins(starts)
        .forEach(
            join -> joins.put(join.ids().collect(Collectors.toSet()), Decided.of(join.note())));
    return chain.stream()
        .map(
            step ->
                isDecided(step)
                    ? new Match(
                        step.from(), step.to(), null, joins.get(Set.of(step.from(), step.to())))
                    : step)
        .toList();
  }

  private static boolean isDecided(Match step) {
    return Objects.equals(step.score(), DECIDED);
  }

  private Stream<Decision> joins(Set<String> ids) {
    return ids.isEmpty() ? Stream.empty() : overrides.apply(ids).stream().filter(Decision::joins);
  }

  /** Visits what connects some records with others: the decisions to join, and then the matches. */
  private void links(List<String> ids, PairVisitor visitor) {
    joins(Set.copyOf(ids))
        .forEach(join -> visitor.accept(join.left().getFirst(), join.right().getFirst(), DECIDED));
    pairs.of(ids, minScore, visitor);
  }

  private List<Match> search(Entity component, Entity group, String from, String to) {
    MatchChains chains = new MatchChains(this::links);
    if (component.size() <= EntityRules.MAX_FULLY_SCORED) {
      return chains.best(group.members(), from, to);
    }
    Set<String> members = new HashSet<>(group.members());
    members.addAll(List.of(from, to));
    List<Match> chain =
        chains.shortest(group.size() == component.size() ? _ -> true : members::contains, from, to);
    return chain.isEmpty()
        ? chains.any(
            Stream.concat(Stream.of(from, to), group.members().stream()).distinct().toList(),
            from,
            to)
        : chain;
  }

  /** Two entities without a conflict are apart because a third lies between them. */
  private Optional<Conflict> whereChainLeaves(
      Entity component, List<String> members, List<Match> chain) {
    Set<String> inside = new HashSet<>(members);
    return chain.stream()
        .filter(match -> !inside.contains(match.to()))
        .findFirst()
        .flatMap(
            match -> conflict(component, members, startingWith(match.to(), entityOf(match.to()))));
  }

  /**
   * The rule of a pair that was not found. Entities that an earlier release stored may rest on a
   * score that only its normalizers gave.
   */
  private Optional<Conflict> remainingRule(boolean allSearched) {
    if (rules.equals(EntityRules.NONE)
        || (rules.limitsScores() && rules.onePerSource() && !allSearched)) {
      return Optional.empty();
    }
    String rule = rules.limitsScores() ? "apart_below" : "one_per_source";
    return Optional.of(new Conflict(rule, null, null, null, null));
  }

  private static List<String> startingWith(String record, Entity entity) {
    return Stream.concat(Stream.of(record), entity.members().stream()).distinct().toList();
  }

  /**
   * A forbidden pair with a record from each list, and the lists' first records if they are one.
   */
  private Optional<Conflict> conflict(Entity component, List<String> left, List<String> right) {
    Set<String> sourced =
        rules.onePerSource()
            ? new HashSet<>(set.membersWithSource(files, component.id(), MAX_MEMBERS))
            : Set.of();
    List<String> one = left.subList(0, 1);
    List<String> other = right.subList(0, 1);
    return decidedApart(one, other)
        .or(() -> sameSource(sourced, one, other))
        .or(() -> lowScore(one, other))
        .or(() -> decidedApart(left, right))
        .or(() -> sameSource(sourced, left, right))
        .or(() -> lowScore(left, right));
  }

  private Optional<Conflict> decidedApart(List<String> left, List<String> right) {
    Set<String> some = new HashSet<>(left);
    List<Decision> parting =
        overrides.apply(some).stream().filter(decision -> !decision.joins()).toList();
    Set<String> others = parting.isEmpty() ? Set.of() : new HashSet<>(right);
    return parting.stream()
        .flatMap(
            decision ->
                decision
                    .pairAmong(some, others)
                    .map(
                        pair ->
                            new Conflict(
                                "override",
                                pair.getFirst(),
                                pair.getLast(),
                                null,
                                null,
                                Decided.of(decision.note())))
                    .stream())
        .findFirst();
  }

  private static Optional<Conflict> sameSource(
      Set<String> sourced, List<String> left, List<String> right) {
    Map<String, String> bySource = new HashMap<>();
    right.stream().filter(sourced::contains).forEach(id -> bySource.put(source(id), id));
    for (String id : left) {
      String other = sourced.contains(id) ? bySource.get(source(id)) : null;
      if (other != null) {
        return Optional.of(new Conflict("one_per_source", id, other, null, source(id)));
      }
    }
    return Optional.empty();
  }

  private static String source(String id) {
    return id.substring(0, id.indexOf(':'));
  }

  private Optional<Conflict> lowScore(List<String> left, List<String> right) {
    return rules.limitsScores()
        ? pairs
            .firstBelow(left, right, rules.apartBelow())
            .map(pair -> new Conflict("apart_below", pair.from(), pair.to(), pair.score(), null))
        : Optional.empty();
  }
}
