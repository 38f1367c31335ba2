package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.entity.Books.chain;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.evenmatch.entity.Books.Book;
import org.evenmatch.entity.explain.EntityExplainer;
import org.evenmatch.entity.explain.EntityExplanation;
import org.evenmatch.entity.explain.EntityExplanation.Conflict;
import org.evenmatch.entity.explain.EntityExplanation.Match;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.EntityRules;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.OlderManifests;
import org.evenmatch.runtime.LocalFlows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class EntityRulesTest {
  private static final int NONE = -1;
  private static final EntityRules APART = new EntityRules(-20, false);

  private final MemoryFiles files = new MemoryFiles();
  @TempDir private Path scratch;

  static IntStream fewSeeds() {
    return seeds().limit(36);
  }

  static IntStream seeds() {
    return IntStream.range(0, 72);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void equalsTheDefinition(int seed) {
    Random random = new Random(seed);
    check(
        randomBooks(seed, random), 1 + random.nextInt(5), pick(random, 30_000, 300_000, 64 << 20));
  }

  /** A changed value stands for a corrected normalizer, which moves keys as well as scores. */
  @ParameterizedTest
  @MethodSource("fewSeeds")
  void anOlderResultsStoredPairsOverruleTodaysValues(int seed) {
    Random random = new Random(seed);
    Books then = randomBooks(seed, random);
    int changes = pick(random, 2, 20, 500);
    List<Book> changed = new ArrayList<>();
    for (Book book : then.books()) {
      int[] values =
          IntStream.of(book.values())
              .map(old -> random.nextInt(changes) == 0 ? value(random, 3, 3) : old)
              .toArray();
      changed.add(new Book(book.id(), book.source(), values));
    }
    Books today = new Books(changed, then.rules(), then.minScore());
    int workers = 1 + random.nextInt(5);
    Manifest made = then.flow(files, scratch, workers).manifest();
    String job =
        then.job().replace("[[k1],", "[[key],") + "fields: {key: {from: k1, normalize: [squeeze]}}";
    EntityFlow flow =
        new EntityFlow(
            today.flow(files, scratch, 1).snapshot(),
            OlderManifests.of(2, made, job),
            job,
            then.minScore());
    Object directory =
        new LocalFlows(workers, pick(random, 30_000, 64 << 20), files).run(flow).commit().result();

    assertThat(
            Books.rows(files, EntitySet.read(files, (FileRef) directory))
                .equals(then.expected(today)))
        .isTrue();
  }

  static Books randomBooks(int seed, Random random) {
    boolean large = seed % 3 == 0;
    int count = large ? 1100 + random.nextInt(1500) : 2 + random.nextInt(400);
    int blocks = pick(random, 1, 2, count / 40 + 1, count / 5 + 1);
    int otherBlocks = pick(random, 0, 3, count / 3 + 1);
    int titles = pick(random, 0, 1, 2, 12, 100);
    int years = pick(random, 0, 3, 9);
    int editions = pick(random, 0, 2, 5, count);
    int sources = pick(random, 0, 3, 90);
    int missing = pick(random, 2, 5, 200);
    List<Book> books = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int source = value(random, sources, 6);
      // U+FF5E sorts after U+1F600 in UTF-16 and before it in UTF-8. "x:" is no source.
      String name = List.of("x:", "\uFF5E", "\uD83D\uDE00").get(random.nextInt(3)) + i;
      books.add(
          Book.of(
              source < 0 ? null : "s" + source,
              i % 5 == 0 ? name + "-".repeat(40) : name,
              value(random, blocks, 30),
              value(random, otherBlocks, 2),
              value(random, titles, missing),
              value(random, years, missing),
              value(random, editions, missing)));
    }
    double apartBelow = pick(random, -20, -20, -4, 2);
    EntityRules rules =
        List.of(
                new EntityRules(apartBelow, false),
                new EntityRules(apartBelow, false),
                new EntityRules(apartBelow, true),
                new EntityRules(Double.NEGATIVE_INFINITY, true))
            .get(seed % 4);
    return new Books(books, rules, pick(random, -2, 1, 1, 4));
  }

  @Test
  void aListOfLongIdsIsCutByItsBytes() {
    List<Book> books =
        IntStream.range(0, 13_000)
            .mapToObj(
                i ->
                    Book.of(
                        null, "%05d".formatted(i) + "x".repeat(1000), i / 2, (i + 1) / 2, 1, 1, 1))
            .toList();
    EntitySet.Entity entity =
        new Books(books, EntityRules.NONE, 1)
            .run(files, scratch, 1, 64 << 20)
            .entityOf(files, books.getLast().id(), 100_000)
            .orElseThrow();
    assertThat(entity.size()).isEqualTo(13_000);
    assertThat(entity.members().size()).isEqualTo((12 << 20) / (64 + 1005));
    assertThat(entity.members().getLast()).isEqualTo(books.get(entity.members().size() - 1).id());
  }

  @Test
  void aRecordWithoutAnEditionJoinsItsBestMatchOnly() {
    List<Book> books =
        List.of(
            Book.of(null, "fourth", 1, NONE, 1, 1990, 4),
            Book.of(null, "fifth", 1, NONE, 1, 1991, 5),
            Book.of(null, "unstated", 1, NONE, 1, 1990, NONE));
    EntitySet set = check(new Books(books, APART, 1), 2, 64 << 20);
    assertThat(Books.rows(files, set))
        .isEqualTo(Map.of("fourth", "fourth", "unstated", "fourth", "fifth", "fifth"));
    assertThat(explain(new Books(books, APART, 1), set, "fourth", "fifth"))
        .isEqualTo(
            new EntityExplanation(
                "fourth",
                "fifth",
                false,
                true,
                List.of(new Match("fourth", "unstated", 7), new Match("unstated", "fifth", 4)),
                new Conflict("apart_below", "fourth", "fifth", -96.0, null)));
  }

  @Test
  void aRecordBelongsToTheSourceThatBeginsItsId() {
    List<Book> all =
        List.of(Book.of("s", "1", 1, NONE, 1, 1, 1), Book.of(null, "s:2", 1, NONE, 1, 1, 1));
    EntitySet set = new Books(all, new EntityRules(-20, true), 1).run(files, scratch, 2, 64 << 20);
    assertThat(Books.rows(files, set)).isEqualTo(Map.of("s:1", "s:1", "s:2", "s:2"));
  }

  @Test
  void anIdThatOnlyLooksAsIfItHadASourceHasNone() {
    List<Book> all =
        List.of(
            Book.of("s", "1", 1, NONE, 1, 1, 1),
            Book.of(null, "t:1", 1, NONE, 1, 1, 1),
            Book.of(null, "t:2", 1, NONE, 1, 1, 1),
            Book.of("s", "3", 1, NONE, 1, 1, 1));
    Books books = new Books(all, new EntityRules(-20, true), 1);
    EntitySet set = check(books, 2, 64 << 20);
    assertThat(explain(books, set, "t:2", "s:3").keptApart())
        .isEqualTo(new Conflict("one_per_source", "s:1", "s:3", null, "s"));
  }

  @Test
  void aLargeEntityIsExplainedByAShortChain() {
    Books books = new Books(chain(1500, _ -> 1), APART, 1);
    EntitySet set = check(books, 2, 64 << 20);
    assertThat(explain(books, set, "r700", "r703").matches())
        .map(Match::to)
        .containsExactly("r701", "r702", "r703");
    EntityExplanation ends = explain(books, set, "r0", "r1499");
    assertThat(ends.matches()).map(Match::to).hasSize(1499).startsWith("r1").endsWith("r1499");
    assertThat(ends).isEqualTo(new EntityExplanation("r0", "r0", true, true, ends.matches(), null));
  }

  @Test
  void theEndsOfALongChainAreExplainedByIt() {
    Books books = new Books(chain(1001, i -> i == 0 ? 1 : i == 1000 ? 2 : NONE), APART, 1);
    EntitySet set = books.run(files, scratch, 2, 64 << 20);
    assertThat(explain(books, set, "r0", "r1000").matches()).hasSize(1000);
  }

  @Test
  void theEndsOfAChainOfOverAPageOfMembersAreExplainedByIt() {
    int count = 100_500;
    EntitySet set =
        new Books(chain(count, _ -> 1), EntityRules.NONE, 1).run(files, scratch, 1, 64 << 20);
    EntityExplainer.Pairs neighbours =
        new EntityExplainer.Pairs() {
          @Override
          public void of(List<String> ids, double minScore, EntityExplainer.PairVisitor visitor) {
            ids.stream()
                .mapToInt(id -> Integer.parseInt(id.substring(1)))
                .flatMap(i -> IntStream.of(i - 1, i))
                .filter(i -> i >= 0 && i < count - 1)
                .distinct()
                .forEach(i -> visitor.accept("r" + i, "r" + (i + 1), 7));
          }

          @Override
          public Optional<Match> firstBelow(List<String> left, List<String> right, double limit) {
            return Optional.empty();
          }
        };
    assertThat(
            new EntityExplainer(
                    files,
                    set,
                    EntityRules.NONE,
                    1,
                    neighbours,
                    _ -> List.of(),
                    _ -> false,
                    scratch)
                .explain("r0", "r" + (count - 1))
                .matches()
                .size())
        .as("links of the chain")
        .isEqualTo(count - 1);
  }

  @Test
  void aRuleIsNamedThoughTodaysValuesHaveNoConflict() {
    EntitySet set =
        new Books(chain(3, i -> i == 1 ? NONE : i), APART, 1).run(files, scratch, 1, 64 << 20);
    assertThat(explain(new Books(chain(3, _ -> NONE), APART, 1), set, "r0", "r2").keptApart())
        .isEqualTo(new Conflict("apart_below", null, null, null, null));
  }

  @Test
  void aLargeSplitComponentIsExplainedInTurn() throws Exception {
    Books books = new Books(chain(10_001, i -> i == 0 || i == 2 ? i : NONE), APART, 1);
    EntitySet set = books.run(files, scratch, 1, 64 << 20);
    int turns = EntityExplainer.LARGE_SEARCHES.drainPermits();
    FutureTask<EntityExplanation> why = new FutureTask<>(() -> explain(books, set, "r0", "r2"));
    Thread.startVirtualThread(why);
    while (!why.isDone() && !EntityExplainer.LARGE_SEARCHES.hasQueuedThreads()) {
      Thread.sleep(1);
    }
    boolean waited = !why.isDone();
    EntityExplainer.LARGE_SEARCHES.release(turns);

    assertThat(waited).isTrue();
    assertThat(why.get().keptApart().idR()).isEqualTo("r2");
  }

  /** Neither record of the only conflict is among the first thousand of its entity. */
  @Test
  void aRuleIsNamedWhereverItsPairLies() {
    Books books =
        new Books(chain(4000, i -> i == 2998 ? 1 : i == 3999 ? 2 : i == 999 ? 1 : NONE), APART, 1);
    EntitySet set = books.run(files, scratch, 2, 64 << 20);
    assertThat(explain(books, set, "r0", "r3999").keptApart())
        .isEqualTo(new Conflict("apart_below", "r2998", "r3999", -93.0, null));
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1001, 9000})
  void recordsThatShareNoKeyConflictInAComponentOfAnySize(int count) {
    List<Book> chain = chain(count, i -> i == 0 ? 1 : i == count - 1 ? 2 : NONE);
    assertThat(check(new Books(chain, APART, 1), 3, 64 << 20).entities()).isEqualTo(2);
  }

  /** Small blocks give most records conflicts of their own, nearly all with another edition. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void largeEntitiesWhoseRecordsAllHaveOtherConflicts(int seed) {
    Random random = new Random(seed);
    List<Book> books = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      int edition = i % 500 == 0 ? NONE : i % 400 == 0 ? 3 : 1 + random.nextInt(2);
      books.add(
          Book.of(
              null,
              "r" + i,
              edition % 2,
              random.nextInt(900),
              value(random, seed == 0 ? 3 : 100, 2),
              NONE,
              edition));
    }
    // At -101, a pair of two editions conflicts only if its titles differ too.
    check(new Books(books, new EntityRules(seed == 2 ? -101 : -20, false), 1), 3, 64 << 20);
  }

  @Test
  void aLongChainIsCutBeforeEachSourceRepeats() {
    List<Book> chain =
        IntStream.range(0, 30_000)
            .mapToObj(i -> Book.of("s" + i % 3, "%05d".formatted(i), i / 2, (i + 1) / 2, 1, 1, 1))
            .toList();
    EntitySet set = new Books(chain, new EntityRules(-20, true), 1).run(files, scratch, 4, 1 << 20);
    // The matches of s0's records come first, and give each the records on both of its sides.
    Map<String, String> expected = new HashMap<>();
    for (int i = 0; i < chain.size(); i++) {
      expected.put(chain.get(i).id(), chain.get(i == 29_999 ? i : (i + 1) / 3 * 3).id());
    }
    assertThat(Books.rows(files, set).equals(expected)).as("the entities are as built").isTrue();
  }

  private EntitySet check(Books books, int workers, long memory) {
    Map<String, String> expected = books.expected();
    EntitySet set = books.runAndCompare(files, scratch, workers, memory, expected);
    assertThat(set.entities()).isEqualTo(new HashSet<>(expected.values()).size());
    Random random = new Random(workers);
    for (int i = 0; i < 4; i++) {
      List<String> ids =
          random
              .ints(0, expected.size())
              .distinct()
              .limit(2)
              .mapToObj(n -> books.books().get(n).id())
              .toList();
      checkExplanation(books, set, expected, ids.getFirst(), ids.getLast());
    }
    return set;
  }

  private EntityExplanation explain(Books books, EntitySet set, String one, String other) {
    return new EntityExplainer(
            files,
            set,
            books.rules(),
            books.minScore(),
            books,
            books::overridesOf,
            books::hasSource,
            scratch)
        .explain(one, other);
  }

  private void checkExplanation(
      Books books, EntitySet set, Map<String, String> entities, String one, String other) {
    EntityExplanation why = explain(books, set, one, other);
    assertThat(why.together()).isEqualTo(entities.get(one).equals(entities.get(other)));
    String reached = one;
    for (Match match : why.matches()) {
      assertThat(match.from()).isEqualTo(reached);
      assertThat(books.isMatch(reached, match.to(), match.score())).isTrue();
      reached = match.to();
      assertThat(!why.together() || entities.get(reached).equals(entities.get(one))).isTrue();
    }
    if (why.connected()) {
      assertThat(reached).isEqualTo(other);
      assertThat(why.keptApart() == null).isEqualTo(why.together());
    }
    Conflict conflict = why.keptApart();
    if (conflict != null) {
      assertThat(entities.get(conflict.idL()))
          .isEqualTo(entities.get(one))
          .isNotEqualTo(entities.get(conflict.idR()));
      if (conflict.rule().equals("apart_below")) {
        List<String> ids = List.of(conflict.idL(), conflict.idR());
        assertThat(books.scorer(ids).applyAsDouble(conflict.idL(), conflict.idR()))
            .isEqualTo(conflict.score())
            .isLessThan(books.rules().apartBelow());
      } else {
        assertThat(books.book(conflict.idL()).source())
            .isEqualTo(books.book(conflict.idR()).source())
            .isEqualTo(conflict.source());
      }
    }
  }

  /** One of so many values, but missing once in so many times. */
  private static int value(Random random, int values, int missing) {
    return values == 0 || random.nextInt(missing) == 0 ? NONE : random.nextInt(values);
  }

  private static int pick(Random random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
