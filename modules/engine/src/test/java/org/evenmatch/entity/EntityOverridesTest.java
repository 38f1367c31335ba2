package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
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
        assertThat(why.matches()).isNotEmpty().allMatch(step -> step.override() != null);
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
    int kinds = 1 + random.nextInt(3);
    for (int left = 1 + random.nextInt(ids.size()); left > 0; left--) {
      Collections.shuffle(ids, random);
      Kind kind = List.of(Kind.TOGETHER, Kind.APART, Kind.SPLIT).get(random.nextInt(kinds));
      Decision next =
          kind == Kind.SPLIT
              ? Decision.split(ids.subList(0, 1 + random.nextInt(2)), ids.subList(0, 4), note(kind))
              : Decision.of(ids.get(0), ids.get(1), note(kind));
      try {
        if (graph.replacedBy(next).isEmpty()) {
          graph.add(next);
          decisions.add(next);
        }
      } catch (Failure _) {
        // It contradicts the others.
      }
    }
    return decisions;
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

  @Test
  void aJoinNeedsNoSharedKeyAndRestsWhileARecordIsAbsent() {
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
            List.of(together("b", "c"), together("d", "0"), together("0", "e")));
    EntitySet set =
        books.runAndCompare(
            files, scratch, 2, 64 << 20, Map.of("a", "a", "b", "a", "c", "a", "d", "a", "e", "e"));

    assertThat(explain(books, set, "a", "d").matches())
        .containsExactly(
            new Match("a", "b", 7),
            new Match("b", "c", null, Decided.of(note(Kind.TOGETHER))),
            new Match("c", "d", 7));
  }

  /** Another 4th edition would add a forbidden pair, although the entity has one like it. */
  @ParameterizedTest
  @ValueSource(ints = {6, 1200})
  void aJoinAgainstARuleLetsNoOtherForbiddenPairIn(int count) {
    List<Book> records =
        IntStream.range(0, count)
            .mapToObj(i -> book("r%04d".formatted(i), 1, i == count - 1 ? NONE : 4 + i % 2))
            .toList();
    Books books = new Books(records, APART, 1, List.of(together("r0000", "r0001")));

    assertThat(
            Books.rows(files, books.runAndCompare(files, scratch, 3, 64 << 20, books.expected())))
        .containsAllEntriesOf(
            Map.of("r0001", "r0000", "r0002", "r0002", "r0003", "r0003", "r0004", "r0002"));
  }

  @Test
  void joinsAloneMayMakeALargeComponent() {
    List<Book> records =
        IntStream.range(0, 1100).mapToObj(i -> Book.of("s", "r" + i, i, NONE, 1, 1, i)).toList();
    List<Decision> joins =
        IntStream.range(1, 1100).mapToObj(i -> together("s:r0", "s:r" + i)).toList();
    Books books = new Books(records, new EntityRules(-20, true), 1, joins);

    assertThat(books.runAndCompare(files, scratch, 3, 64 << 20, books.expected()).entities())
        .isOne();
  }

  private EntityExplanation explain(Books books, EntitySet set, String one, String other) {
    return new EntityExplainer(
            files, set, books.rules(), books.minScore(), books, books::overridesOf, scratch)
        .explain(one, other);
  }

  private static Book book(String id, int key, int edition) {
    return Book.of(null, id, key, NONE, 1, 1, edition);
  }

  private static Decision together(String one, String other) {
    return Decision.of(one, other, note(Kind.TOGETHER));
  }

  private static Decision.Note note(Kind kind) {
    return new Decision.Note(kind, 0, "ann", "checked");
  }
}
