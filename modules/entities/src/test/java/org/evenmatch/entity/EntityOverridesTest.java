package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.override.Decision.Kind;
import org.evenmatch.dataset.override.DecisionGraph;
import org.evenmatch.entity.Books.Book;
import org.evenmatch.entity.explain.EntityExplainer;
import org.evenmatch.entity.explain.EntityExplanation;
import org.evenmatch.entity.explain.EntityExplanation.Conflict;
import org.evenmatch.entity.explain.EntityExplanation.Decided;
import org.evenmatch.entity.explain.EntityExplanation.Match;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.EntityRules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class EntityOverridesTest {
  private static final int NONE = -1;
  private static final EntityRules APART = new EntityRules(-20, false);

  private final MemoryFiles files = new MemoryFiles();
  @TempDir private Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("evenmatch.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void equalsTheDefinitionAndIsExplained(int seed) {
    Random random = new Random(seed);
    Books plain = EntityRulesTest.randomBooks(seed, random);
    List<String> ids = plain.books().stream().map(Book::id).toList();
    Books books =
        new Books(
            plain.books(),
            seed % 5 == 0 ? EntityRules.NONE : plain.rules(),
            plain.minScore(),
            randomDecisions(ids, random));
    EntitySet set =
        books.runAndCompare(
            files,
            scratch,
            1 + random.nextInt(5),
            random.nextBoolean() ? 30_000 : 64 << 20,
            books.expected());

    for (Decision decision :
        books.overridesOf(Set.copyOf(ids)).stream()
            .filter(each -> each.ids().allMatch(ids::contains))
            .limit(3)
            .toList()) {
      EntityExplanation why =
          explain(books, set, decision.left().getFirst(), decision.right().getFirst());
      assertThat(why.together()).isEqualTo(decision.joins());
      if (decision.joins()) {
        assertThat(why.matches())
            .isNotEmpty()
            .allMatch(
                step ->
                    step.override() != null
                        || (decision.note().kind() == Kind.TOGETHER
                            && books.isMatch(step.from(), step.to(), step.score())));
      } else {
        assertThat(why.keptApart().override()).isNotNull();
      }
    }
  }

  /** Decisions without a contradiction, among so few records that many of them meet. */
  static List<Decision> randomDecisions(List<String> all, Random random) {
    List<String> ids = new ArrayList<>(List.of("absent1", "absent2", "absent3"));
    random.ints(3 + random.nextInt(60), 0, all.size()).distinct().forEach(i -> ids.add(all.get(i)));
    DecisionGraph graph = new DecisionGraph();
    List<Decision> decisions = new ArrayList<>();
    int kinds = 1 + random.nextInt(4);
    for (int left = 1 + random.nextInt(ids.size()); left > 0; left--) {
      Collections.shuffle(ids, random);
      Kind kind =
          List.of(Kind.TOGETHER, Kind.APART, Kind.MOVE, Kind.SPLIT).get(random.nextInt(kinds));
      Decision next =
          kind == Kind.SPLIT
              ? Decision.split(ids.subList(0, 1 + random.nextInt(2)), ids.subList(0, 4), note(kind))
              : Decision.of(ids.get(0), ids.get(1), note(kind));
      offer(next, graph, decisions);
    }
    return decisions;
  }

  private static void offer(Decision next, DecisionGraph graph, List<Decision> decisions) {
    try {
      if (graph.replacedBy(next).isEmpty()) {
        graph.add(next);
        decisions.add(next);
      }
    } catch (Failure _) {
      // It contradicts the others.
    }
  }

  @Test
  void aThirdRecordThatMatchesBothSidesJoinsOne() {
    Books books =
        new Books(
            List.of(book("a", 1, NONE), book("b", 1, NONE), book("c", 1, NONE)),
            EntityRules.NONE,
            1,
            List.of(Decision.of("c", "a", note(Kind.APART))));
    EntitySet set =
        books.runAndCompare(files, scratch, 2, 64 << 20, Map.of("a", "a", "b", "a", "c", "c"));

    assertThat(explain(books, set, "b", "c").keptApart())
        .isEqualTo(new Conflict("override", "a", "c", null, null, Decided.of(note(Kind.APART))));
  }

  @ParameterizedTest
  @EnumSource(names = {"TOGETHER", "MOVE"})
  void aJoinNeedsNoSharedKeyAndRestsWhileARecordIsAbsent(Kind kind) {
    List<Book> records =
        List.of(
            book("a", 1, NONE),
            book("b", 1, NONE),
            book("c", 2, NONE),
            book("d", 2, NONE),
            book("e", 3, NONE));
    Books books =
        new Books(
            records,
            EntityRules.NONE,
            1,
            List.of(decide(kind, "b", "c"), decide(kind, "d", "0"), decide(kind, "0", "e")));
    EntitySet set =
        books.runAndCompare(
            files, scratch, 2, 64 << 20, Map.of("a", "a", "b", "a", "c", "a", "d", "a", "e", "e"));

    assertThat(explain(books, set, "a", "d").matches())
        .containsExactly(
            new Match("a", "b", 7),
            new Match("b", "c", null, Decided.of(note(kind))),
            new Match("c", "d", 7));
  }

  /** Another 4th edition would add a forbidden pair, although the entity has one like it. */
  @ParameterizedTest
  @ValueSource(ints = {6, 1200})
  void aMoveAgainstARuleLetsNoOtherForbiddenPairIn(int count) {
    List<Book> records =
        IntStream.range(0, count)
            .mapToObj(i -> book("r%04d".formatted(i), 1, i == count - 1 ? NONE : 4 + i % 2))
            .toList();
    Books books = new Books(records, APART, 1, List.of(decide(Kind.MOVE, "r0000", "r0001")));

    assertThat(
            Books.rows(files, books.runAndCompare(files, scratch, 3, 64 << 20, books.expected())))
        .containsAllEntriesOf(
            Map.of("r0001", "r0000", "r0002", "r0002", "r0003", "r0003", "r0004", "r0002"));
  }

  @ParameterizedTest
  @EnumSource(names = {"TOGETHER", "MOVE"})
  void joinsAloneMayMakeALargeComponent(Kind kind) {
    List<Book> records =
        IntStream.range(0, 1100).mapToObj(i -> Book.of("s", "r" + i, i, NONE, 1, 1, i)).toList();
    List<Decision> joins =
        IntStream.range(1, 1100).mapToObj(i -> decide(kind, "s:r0", "s:r" + i)).toList();
    Books books = new Books(records, new EntityRules(-20, true), 1, joins);

    assertThat(books.runAndCompare(files, scratch, 3, 64 << 20, books.expected()).entities())
        .isOne();
  }

  /** So few records that most decisions meet, and many joins are forbidden. */
  @ParameterizedTest
  @MethodSource("seeds")
  void crowdedDecisionsEqualTheDefinitionAndAllHold(int seed) {
    Books books = crowded(new Random(seed));
    EntitySet set = books.runAndCompare(files, scratch, 1 + seed % 3, 64 << 20, books.expected());

    Map<String, String> entities = Books.rows(files, set);
    for (Decision decision : books.overrides()) {
      String one = decision.left().getFirst();
      String other = decision.right().getFirst();
      assertThat(entities.get(one).equals(entities.get(other))).isEqualTo(decision.joins());
      EntityExplanation why = explain(books, set, one, other);
      assertThat(decision.joins() ? why.matches().getLast().to() : why.keptApart().idR())
          .isEqualTo(other);
    }
  }

  /** Neighbourhoods of twelve records, of which every other one has decisions. */
  static Books crowded(Random random) {
    List<Book> records = new ArrayList<>();
    DecisionGraph graph = new DecisionGraph();
    List<Decision> decisions = new ArrayList<>();
    List<Kind> kinds = List.of(Kind.TOGETHER, Kind.TOGETHER, Kind.APART, Kind.APART, Kind.MOVE);
    for (int area = 0; area < 20; area++) {
      List<String> ids = new ArrayList<>();
      for (int i = 0; i < 12; i++) {
        int key = 4 * area + random.nextInt(4);
        int edition = random.nextInt(3) - 1;
        records.add(Book.of("s" + random.nextInt(6), area + "r" + i, key, NONE, 1, 1, edition));
        ids.add(records.getLast().id());
      }
      for (int left = area % 2 * random.nextInt(10); left > 0; left--) {
        Collections.shuffle(ids, random);
        offer(decide(kinds.get(random.nextInt(5)), ids.get(0), ids.get(1)), graph, decisions);
      }
    }
    EntityRules rules =
        List.of(EntityRules.NONE, APART, new EntityRules(-20, true)).get(random.nextInt(3));
    return new Books(records, rules, 1, decisions);
  }

  @Test
  void aJoinKeepsEachRecordWithItsCopiesWhateverTheRulesSay() {
    Books books = editions(2, decide(Kind.TOGETHER, "a1", "b1"));
    EntitySet set = books.runAndCompare(files, scratch, 2, 64 << 20, books.expected());

    assertThat(groups(set)).containsExactly("a0 a1 b0 b1", "c0 c1");
    assertThat(explain(books, set, "a0", "b0").matches())
        .containsExactly(
            new Match("a0", "a1", 7),
            new Match("a1", "b1", null, Decided.of(note(Kind.TOGETHER))),
            new Match("b1", "b0", 7));
  }

  @Test
  void theOlderJoinTakesWholeEntitiesAndTheOneThatIsForbiddenMoves() {
    Decision apart = decide(Kind.APART, "a0", "c0");
    Decision ab = decide(Kind.TOGETHER, "a1", "b0");
    Decision bc = decide(Kind.TOGETHER, "b1", "c1");

    assertThat(groups(editions(2, apart, ab, bc).run(files, scratch, 2, 64 << 20)))
        .containsExactly("a0 a1 b0", "b1 c1", "c0");
    assertThat(groups(editions(2, apart, bc, ab).run(files, scratch, 2, 64 << 20)))
        .containsExactly("a0", "a1 b0", "b1 c0 c1");
  }

  @Test
  void aForbiddenJoinMovesWithinLargeComponentsToo() {
    Books books = editions(600, decide(Kind.TOGETHER, "a1", "b1"), decide(Kind.APART, "a0", "b0"));

    assertThat(groups(books.runAndCompare(files, scratch, 3, 64 << 20, books.expected())))
        .hasSize(4)
        .contains("a1 b1");
  }

  /** An owner would have to hold both entities, and to score all pairs between them. */
  @Test
  void aJoinSendsNoMemberToAnOwner() {
    EntityFlow flow = editions(1500, decide(Kind.TOGETHER, "a1", "b1")).flow(files, scratch, 2);
    List<String> stages = new ArrayList<>();

    EntitySet set =
        Books.run(
            files,
            context -> flow.run(Books.watched(context, stage -> stages.add(stage.name()))),
            2,
            64 << 20);

    assertThat(set.entityOf(files, "b7", 0).orElseThrow().size()).isEqualTo(3000);
    assertThat(stages).contains("join").doesNotContain("records");
  }

  /** Copies of three editions, which share no key and veto each other. */
  static Books editions(int copies, Decision... decisions) {
    List<Book> records =
        IntStream.range(0, 3 * copies)
            .mapToObj(i -> book("" + "abc".charAt(i % 3) + i / 3, i % 3, i % 3))
            .toList();
    return new Books(records, APART, 1, List.of(decisions));
  }

  private List<String> groups(EntitySet set) {
    Map<String, String> members = new TreeMap<>();
    new TreeMap<>(Books.rows(files, set))
        .forEach((id, entity) -> members.merge(entity, id, (some, next) -> some + " " + next));
    return List.copyOf(members.values());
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

  private static Book book(String id, int key, int edition) {
    return Book.of(null, id, key, NONE, 1, 1, edition);
  }

  static Decision decide(Kind kind, String one, String other) {
    return Decision.of(one, other, note(kind));
  }

  private static Decision.Note note(Kind kind) {
    return new Decision.Note(kind, 0, "ann", "checked");
  }
}
