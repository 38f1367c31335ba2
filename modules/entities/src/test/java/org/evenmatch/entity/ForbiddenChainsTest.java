package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.override.Decision.Kind;
import org.evenmatch.entity.Books.Book;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.EntityRules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Joins of which each is forbidden once the next acts as a move. The leader keeps all tasks to the
 * run's end, so a pass for each would fill a small heap.
 */
class ForbiddenChainsTest {
  private static final int NONE = -1;
  private static final long MEMORY = 64 << 20;

  private final MemoryFiles files = new MemoryFiles();
  private final List<Book> books = new ArrayList<>();
  private final List<Decision> decisions = new ArrayList<>();
  @TempDir private Path scratch;

  @ParameterizedTest
  @ValueSource(ints = {9, 200})
  void aLongChainTakesNoMoreStagesThanAShortOne(int joins) {
    assertThat(stagesOfChain(joins, MEMORY)).isLessThan(2 * stagesOfChain(3, MEMORY));
  }

  @Test
  @KnownIssue(
      value = "records that one task cannot hold take a pass a join",
      failsAt = "the stages")
  void norDoesOneThatOutgrowsATask() {
    int memory = 20_000;
    assertThat(stagesOfChain(40, memory)).as("the stages").isLessThan(2 * stagesOfChain(3, memory));
  }

  /** Further records match some of the chain's, and further joins hang on all of them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void theForeseenMovesAreThoseOfAllPasses(int seed) {
    Random random = new Random(seed);
    int joins = 6 + random.nextInt(20);
    addChain(joins);
    for (int i = 0; i < 40; i++) {
      int key = random.nextInt(3) == 0 ? random.nextInt(joins) : 100 + random.nextInt(15);
      int edition = random.nextInt(3) - 1;
      books.add(Book.of("s" + random.nextInt(4), "e" + i, key, NONE, 1, 1, edition));
      if (random.nextInt(3) == 0) {
        decide(Kind.TOGETHER, books.getLast().id(), "r" + random.nextInt(joins));
      }
    }
    EntityRules rules =
        seed % 3 == 0 ? EntityRules.NONE : new EntityRules(-20, /* onePerSource= */ seed % 3 == 1);

    assertThat(stages(rules, MEMORY)).anyMatch(name -> name.endsWith("moves"));
  }

  private int stagesOfChain(int joins, long memory) {
    books.clear();
    decisions.clear();
    addChain(joins);
    return stages(EntityRules.NONE, memory).size();
  }

  private void addChain(int joins) {
    IntStream.rangeClosed(0, joins)
        .forEach(i -> books.add(Book.of(null, "r" + i, i, NONE, 1, 1, NONE)));
    books.add(Book.of(null, "x", joins, NONE, 1, 1, NONE));
    decide(Kind.APART, "r0", "x");
    IntStream.range(0, joins).forEach(i -> decide(Kind.TOGETHER, "r" + i, "r" + (i + 1)));
  }

  private void decide(Kind kind, String one, String other) {
    decisions.add(EntityOverridesTest.decide(kind, one, other));
  }

  /** Requires the entities of the definition. */
  private List<String> stages(EntityRules rules, long memory) {
    Books all = new Books(books, rules, 1, decisions);
    EntityFlow flow = all.flow(files, scratch, 2);
    List<String> stages = new ArrayList<>();
    EntitySet set =
        Books.run(
            files,
            context -> flow.run(Books.watched(context, stage -> stages.add(stage.name()))),
            2,
            memory);
    assertThat(Books.rows(files, set)).isEqualTo(all.expected());
    return stages;
  }
}
