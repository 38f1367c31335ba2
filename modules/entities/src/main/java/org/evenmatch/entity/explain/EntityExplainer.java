package org.evenmatch.entity.explain;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.explain.EntityExplanation.Conflict;
import org.evenmatch.entity.explain.EntityExplanation.Decided;
import org.evenmatch.entity.explain.EntityExplanation.Match;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.stored.ComponentWalk;
import org.evenmatch.entity.stored.EntityRows;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.EntitySet.Entity;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.EntityRules;
import org.evenmatch.table.ByteSlice;

/**
 * Explains stored entities from the pairs of a few records. It starts no run.
 *
 * @param overrides gives the job's decisions that name one of some records, but no join that rests
 * @param hasSource whether a record has one, for {@code one_per_source}
 * @param scratch the folder that holds the members of a large component meanwhile
 */
public record EntityExplainer(
    FileSource files,
    EntitySet set,
    EntityRules rules,
    double minScore,
    Pairs pairs,
    Function<Set<String>, List<Decision>> overrides,
    Predicate<String> hasSource,
    Path scratch) {
  /** A search takes a move for a match with this score, as it goes before all others. */
  private static final double MOVED = Double.POSITIVE_INFINITY;

  /** The same for a decision that joins whole entities, which goes last. */
  private static final double JOINED = Double.NEGATIVE_INFINITY;

  /**
   * Parted records of a larger component take several full lists, which outgrow a request's share.
   */
  private static final int FEW_MEMBERS = 10_000;

  /** About the most pairs of two entities that are scored in search of a low score. */
  static final long MOST_SCORED_PAIRS = 1_000_000_000;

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

  /** A record, and the members of its entity. */
  private record Side(String record, MappedMembers members) {}

  /** Both records must be in the job's snapshot. */
  public EntityExplanation explain(String one, String other) {
    try (RunSpool spool = new RunSpool(scratch)) {
      return explain(spool, one, other);
    }
  }

  private EntityExplanation explain(RunSpool spool, String one, String other) {
    Entity left = set.entityOf(files, one, 0).orElseThrow();
    Entity right = set.entityOf(files, other, 0).orElseThrow();
    if (left.id().equals(right.id())) {
      // Every match of an entity without neighbours leads to a member.
      MappedMembers members = hasNeighbours(left) ? members(spool, left) : null;
      Iterable<Match> chain =
          members == null
              ? search(spool, left.size(), () -> members(spool, left), _ -> true, one, other)
              : search(spool, left.size(), () -> members, members::contains, one, other);
      return new EntityExplanation(left.id(), right.id(), true, true, listed(chain), null);
    }
    ComponentWalk component = new ComponentWalk(files, set.tables());
    var _ = component.reach(ByteSlice.of(left.id()));
    Turn turn = new Turn();
    try {
      while (component.step(_ -> true, (_, _, neighbour) -> turn.count(component, neighbour < 0))) {
        Waits.checkInterrupt();
      }
      if (component.hasReached(ByteSlice.of(right.id()))) {
        return explainParted(
            spool, component, turn.members + component.size(), left, right, one, other);
      }
    } finally {
      turn.end();
    }
    Conflict decided = decidedApart(List.of(one), List.of(other)).orElse(null);
    return new EntityExplanation(left.id(), right.id(), false, false, List.of(), decided);
  }

  /** Counts a component's records, and waits for one of the large searches if it has many. */
  private static final class Turn {
    /** Those that are not the first of their entity. */
    long members;

    private boolean taken;

    void count(ComponentWalk component, boolean member) {
      members += member ? 1 : 0;
      if (!taken && members + component.size() > FEW_MEMBERS) {
        Waits.acquire(LARGE_SEARCHES, 1);
        taken = true;
      }
    }

    void end() {
      LARGE_SEARCHES.release(taken ? 1 : 0);
    }
  }

  private boolean hasNeighbours(Entity entity) {
    return set.tables().findEntities(files, List.of(ByteSlice.of(entity.id()))).stream()
        .anyMatch(row -> EntityRows.Link.of(row) != EntityRows.Link.MEMBER);
  }

  private EntityExplanation explainParted(
      RunSpool spool,
      ComponentWalk component,
      long size,
      Entity left,
      Entity right,
      String one,
      String other) {
    Iterable<Match> chain =
        search(spool, size, () -> members(spool, component, size), _ -> true, one, other);
    Predicate<String> sourced = rules.onePerSource() ? hasSource : _ -> false;
    Side first = side(spool, one);
    // The two entities may have no conflict, as a third lies between them. The one at which the
    // chain leaves the first always has, so that one gets the longer search.
    Conflict conflict =
        conflict(
                sourced,
                first,
                side(spool, other),
                MappedMembers.PAGE_MEMBERS,
                MOST_SCORED_PAIRS / 10)
            .or(
                () ->
                    StreamSupport.stream(chain.spliterator(), false)
                        .map(Match::to)
                        .filter(id -> !first.members().contains(id))
                        .findFirst()
                        .flatMap(
                            id ->
                                conflict(
                                    sourced,
                                    first,
                                    side(spool, id),
                                    Integer.MAX_VALUE,
                                    MOST_SCORED_PAIRS)))
            .or(this::remainingRule)
            .orElse(null);
    return new EntityExplanation(left.id(), right.id(), false, true, listed(chain), conflict);
  }

  private Side side(RunSpool spool, String record) {
    return new Side(record, members(spool, set.entityOf(files, record, 0).orElseThrow()));
  }

  /** In id order. */
  private MappedMembers members(RunSpool spool, Entity entity) {
    return new MappedMembers(
        spool, each -> set.members(files, ByteSlice.of(entity.id())).map(IdView::of).forEach(each));
  }

  /** They are in id order if all their pairs are scored. */
  private static MappedMembers members(RunSpool spool, ComponentWalk component, long size) {
    if (size > EntityRules.MAX_FULLY_SCORED) {
      return new MappedMembers(
          spool, each -> component.forEachMember(id -> each.accept(IdView.of(id))));
    }
    Set<ByteSlice> sorted = new TreeSet<>();
    component.forEachMember(sorted::add);
    return new MappedMembers(spool, each -> sorted.stream().map(IdView::of).forEach(each));
  }

  /** A chain with the notes of its decisions, or its start if it outgrows an answer. */
  private List<Match> listed(Iterable<Match> steps) {
    List<Match> chain = new ArrayList<>();
    long bytes = 0;
    for (Match step : steps) {
      bytes += EntitySet.MEMBER_BYTES + IdView.of(step.to()).length;
      if (bytes > EntitySet.MOST_LIST_BYTES) {
        break;
      }
      // Neighbours share the string of their id.
      chain.add(
          new Match(
              chain.isEmpty() ? step.from() : chain.getLast().to(), step.to(), step.score(), null));
    }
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
    return Objects.equals(step.score(), MOVED) || Objects.equals(step.score(), JOINED);
  }

  private Stream<Decision> joins(Set<String> ids) {
    return ids.isEmpty() ? Stream.empty() : overrides.apply(ids).stream().filter(Decision::joins);
  }

  /** Visits what connects some records with others: the decisions to join, and then the matches. */
  private void links(List<String> ids, PairVisitor visitor) {
    joins(Set.copyOf(ids))
        .forEach(
            join ->
                visitor.accept(
                    join.left().getFirst(),
                    join.right().getFirst(),
                    join.note().kind() == Decision.Kind.MOVE ? MOVED : JOINED));
    pairs.of(ids, minScore, visitor);
  }

  /** A chain within a group, which is the component or one of its entities. */
  private Iterable<Match> search(
      RunSpool spool,
      long size,
      Supplier<MappedMembers> group,
      Predicate<String> inGroup,
      String from,
      String to) {
    MatchChains chains = new MatchChains(spool, this::links);
    if (size <= EntityRules.MAX_FULLY_SCORED) {
      return chains.best(group.get(), from, to);
    }
    List<Match> chain = chains.shortest(inGroup, from, to);
    return chain.isEmpty() ? chains.any(group.get(), from, to) : chain;
  }

  /**
   * The rule of a pair that was not found. It may lie beyond {@link #MOST_SCORED_PAIRS}, or have a
   * score that only an earlier release's normalizers gave.
   */
  private Optional<Conflict> remainingRule() {
    return rules.limitsScores()
        ? Optional.of(new Conflict("apart_below", null, null, null, null))
        : Optional.empty();
  }

  /**
   * A forbidden pair, and the two records if they are one. Overrides and sources are checked for so
   * many members of each entity, and scores for so many pairs.
   */
  private Optional<Conflict> conflict(
      Predicate<String> sourced, Side left, Side right, int mostMembers, long mostPairs) {
    BiFunction<List<String>, List<String>, Optional<Conflict>> unscored =
        (some, others) -> decidedApart(some, others).or(() -> sameSource(sourced, some, others));
    List<String> one = List.of(left.record());
    List<String> other = List.of(right.record());
    return unscored
        .apply(one, other)
        .or(() -> lowScore(one, other))
        .or(() -> inPages(left, mostMembers, right, mostMembers, unscored))
        .or(() -> lowScoreAmong(left, right, mostPairs));
  }

  /** Of too many pairs, it scores each member of either entity with the first ones of the other. */
  private Optional<Conflict> lowScoreAmong(Side left, Side right, long mostPairs) {
    long lefts = left.members().size();
    long rights = right.members().size();
    if (lefts * rights <= mostPairs) {
      return inPages(left, lefts, right, rights, this::lowScore);
    }
    return inPages(left, Math.ceilDiv(mostPairs / 2, rights), right, rights, this::lowScore)
        .or(() -> inPages(left, lefts, right, Math.ceilDiv(mostPairs / 2, lefts), this::lowScore));
  }

  private static Optional<Conflict> inPages(
      Side left,
      long lefts,
      Side right,
      long rights,
      BiFunction<List<String>, List<String>, Optional<Conflict>> search) {
    return left.members()
        .find(
            left.record(),
            lefts,
            some ->
                right.members().find(right.record(), rights, others -> search.apply(some, others)));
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
      Predicate<String> sourced, List<String> left, List<String> right) {
    Map<String, String> bySource = new HashMap<>();
    right.stream().filter(sourced).forEach(id -> bySource.put(source(id), id));
    for (String id : left) {
      String other = sourced.test(id) ? bySource.get(source(id)) : null;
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
