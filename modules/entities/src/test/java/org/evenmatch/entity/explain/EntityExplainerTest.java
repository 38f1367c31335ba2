package org.evenmatch.entity.explain;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.Books;
import org.evenmatch.entity.Books.Book;
import org.evenmatch.entity.explain.EntityExplanation.Conflict;
import org.evenmatch.entity.explain.EntityExplanation.Decided;
import org.evenmatch.entity.explain.EntityExplanation.Match;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.EntityRules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Explains chains whose ids are so long that the last thousand are beyond one list of members. */
class EntityExplainerTest {
  private static final int COUNT = 13_000;
  private static final int LATE = 12_500;
  private static final int LAST = COUNT - 1;
  private static final EntityRules BOTH = new EntityRules(-20, true);

  private final MemoryFiles files = new MemoryFiles();
  @TempDir private Path scratch;

  @Test
  void twoLateRecordsOfOneSourceAreNamed() {
    Chain chain = Chain.of(i -> i == LATE || i == LAST ? "z" : null, _ -> 1);
    EntityExplanation why = explainer(chain, List.of()).explain(chain.id(12_000), chain.id(LAST));

    assertThat(why.keptApart())
        .isEqualTo(new Conflict("one_per_source", chain.id(LATE), chain.id(LAST), null, "z"));
    assertThat(why.matches().size()).isEqualTo(999);
  }

  @Test
  void twoLateRecordsWithALowScoreAreNamed() {
    Chain chain = Chain.of(_ -> null, i -> i == LATE || i == LAST ? i : -1);

    assertThat(explainer(chain, List.of()).explain(chain.id(LAST), chain.id(12_000)).keptApart())
        .isEqualTo(new Conflict("apart_below", chain.id(LAST), chain.id(LATE), -93.0, null));
  }

  @Test
  void anOverrideIsNamedThoughTheChainIsTooLongForAnAnswer() {
    Chain chain = Chain.of(_ -> null, _ -> 1);
    Decision.Note note = new Decision.Note(Decision.Kind.APART, 0, "ann", "checked");
    EntityExplainer explainer =
        explainer(chain, List.of(Decision.of(chain.id(LATE), chain.id(LAST), note)));
    EntityExplanation why = explainer.explain(chain.id(0), chain.id(LAST));

    assertThat(why.keptApart())
        .isEqualTo(
            new Conflict("override", chain.id(LATE), chain.id(LAST), null, null, Decided.of(note)));
    assertThat(why.connected()).isTrue();
    List<Match> whole = new ArrayList<>(why.matches());
    assertThat(whole.size()).isBetween(1, LAST - 1);
    whole.addAll(explainer.explain(whole.getLast().to(), chain.id(LAST)).matches());
    assertThat(whole.stream().map(match -> Chain.number(match.to())).toList())
        .isEqualTo(IntStream.rangeClosed(1, LAST).boxed().toList());
    assertThat(explainer.explain(chain.id(12_000), chain.id(12_003)).matches())
        .map(Match::to)
        .containsExactly(chain.id(12_001), chain.id(12_002), chain.id(12_003));
  }

  @Test
  void twoHugeEntitiesAreExplainedWithoutScoringAllTheirPairs() {
    List<int[]> lows =
        List.of(new int[] {49_000, 50_002}, new int[] {2, 99_000}, new int[] {49_000, 99_000});
    List<Conflict> found = conflictsOfHalves(lows);

    assertThat(found.getFirst())
        .isEqualTo(new Conflict("apart_below", "49000", "50002", -93.0, null));
    assertThat(found.get(1)).isEqualTo(new Conflict("apart_below", "00002", "99000", -93.0, null));
    assertThat(found.getLast().rule()).isEqualTo("apart_below");
  }

  @Test
  @KnownIssue(value = "only a billion pairs are searched", failsAt = "the pair")
  void aLonePairDeepInTwoHugeEntitiesIsNamed() {
    assertThat(conflictsOfHalves(List.of(new int[] {49_000, 99_000})))
        .as("the pair")
        .containsExactly(new Conflict("apart_below", "49000", "99000", -93.0, null));
  }

  /** What parts the halves of a long chain, if each of these pairs in turn has a low score. */
  private List<Conflict> conflictsOfHalves(List<int[]> lows) {
    Chain chain = Chain.of(100_000, 0, _ -> null, _ -> 1);
    Decision.Note note = new Decision.Note(Decision.Kind.APART, 0, "ann", "halves");
    List<Decision> cut = List.of(Decision.of(chain.id(49_999), chain.id(50_000), note));
    EntitySet set =
        new Books(chain.books(), EntityRules.NONE, 1, cut).run(files, scratch, 1, 64 << 20);

    List<Conflict> found = new ArrayList<>();
    for (int[] low : lows) {
      OneLowScore pairs =
          new OneLowScore(chain, chain.id(low[0]), chain.id(low[1]), new AtomicLong());
      found.add(
          new EntityExplainer(
                  files,
                  set,
                  new EntityRules(-20, false),
                  1,
                  pairs,
                  _ -> List.of(),
                  _ -> false,
                  scratch)
              .explain(chain.id(49_999), chain.id(50_000))
              .keptApart());
      assertThat(pairs.scored().get()).isLessThan(1_200_000_000);
    }
    return found;
  }

  /** Counts the pairs that a search scores in vain. */
  private record OneLowScore(Chain chain, String one, String other, AtomicLong scored)
      implements EntityExplainer.Pairs {
    @Override
    public void of(List<String> ids, double minScore, EntityExplainer.PairVisitor visitor) {
      chain.of(ids, minScore, visitor);
    }

    @Override
    public Optional<Match> firstBelow(List<String> left, List<String> right, double limit) {
      boolean found = left.contains(one) && right.contains(other);
      scored.addAndGet((long) (found ? left.indexOf(one) : left.size()) * right.size());
      return found ? Optional.of(new Match(one, other, -93)) : Optional.empty();
    }
  }

  private EntityExplainer explainer(Chain chain, List<Decision> decisions) {
    EntitySet set = new Books(chain.books(), BOTH, 1, decisions).run(files, scratch, 1, 64 << 20);
    return new EntityExplainer(
        files,
        set,
        BOTH,
        1,
        chain,
        ids -> decisions.stream().filter(each -> each.ids().anyMatch(ids::contains)).toList(),
        id -> id.contains(":"),
        scratch);
  }

  private record Chain(List<Book> books) implements EntityExplainer.Pairs {
    static Chain of(IntFunction<String> source, IntUnaryOperator edition) {
      return of(COUNT, 1000, source, edition);
    }

    static Chain of(int count, int padding, IntFunction<String> source, IntUnaryOperator edition) {
      return new Chain(
          IntStream.range(0, count)
              .mapToObj(
                  i ->
                      Book.of(
                          source.apply(i),
                          "%05d".formatted(i) + "x".repeat(padding),
                          i / 2,
                          (i + 1) / 2,
                          1,
                          1,
                          edition.applyAsInt(i)))
              .toList());
    }

    @Override
    public void of(List<String> ids, double minScore, EntityExplainer.PairVisitor visitor) {
      ids.stream()
          .mapToInt(Chain::number)
          .flatMap(i -> IntStream.of(i - 1, i))
          .filter(i -> i >= 0 && i < books.size() - 1)
          .distinct()
          .forEach(i -> visitor.accept(id(i), id(i + 1), 7));
    }

    @Override
    public Optional<Match> firstBelow(List<String> left, List<String> right, double limit) {
      return new Books(books, BOTH, 1).firstBelow(withEdition(left), withEdition(right), limit);
    }

    String id(int number) {
      return books.get(number).id();
    }

    private List<String> withEdition(List<String> ids) {
      return ids.stream().filter(id -> books.get(number(id)).values()[4] >= 0).toList();
    }

    private static int number(String id) {
      int start = id.indexOf(':') + 1;
      return Integer.parseInt(id, start, start + 5, 10);
    }
  }
}
