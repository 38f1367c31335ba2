package org.evenmatch.entity.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.entity.Books.chain;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.entity.Books;
import org.evenmatch.entity.Books.Book;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.EntityRules;
import org.evenmatch.task.Flow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Components that are split, or left whole, without a search for their conflicts. */
class SplitSparseTest {
  private static final int NONE = -1;
  private static final EntityRules APART = new EntityRules(-20, false);

  private final MemoryFiles files = new MemoryFiles();
  @TempDir private Path scratch;

  /**
   * One owner gets three large components: one of small entities, one whose entity outgrows its
   * budget, and one with too many matches.
   */
  @Test
  void anOwnerFinishesSomeComponentsAndHasTheOthersSearched() {
    List<Book> books = new ArrayList<>(chain(1200, i -> i % 10 == 0 ? NONE : i / 10));
    for (int i = 0; i < 1500; i++) {
      books.add(
          Book.of(
              null,
              "l" + i,
              2000 + i / 2,
              2000 + (i + 1) / 2,
              1,
              1,
              i == 0 ? 1 : i == 1499 ? 2 : NONE));
      books.add(Book.of(null, "d" + i, 5000, NONE, 1, 1, i % 100 < 3 ? i % 100 : NONE));
    }
    Books all = new Books(books, APART, 1);
    check(all, 1, 64 << 20);

    EntityFlow flow = all.flow(files, scratch, 1);
    Books.run(
        files,
        context -> {
          Flow.Commit commit = flow.run(context);
          assertThat(context.decide(SplitSparse.COMPONENTS, long[].class, () -> new long[0]))
              .hasSize(1);
          assertThat(context.decide(SendMatches.BROKEN, long[].class, () -> new long[0]))
              .hasSize(2);
          return commit;
        },
        1,
        64 << 20);
  }

  /** Stars of several sections and tasks add up to the count. One conflict makes it fall short. */
  @ParameterizedTest
  @ValueSource(ints = {3, 40, 2500})
  void aComponentInWhichEveryPairMatchesIsNotScoredAgain(int count) {
    for (int lastEdition : new int[] {1, 2}) {
      List<Book> books = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        int edition = i == 0 ? 1 : i == count - 1 ? lastEdition : NONE;
        // Any two of these share one of their keys, but not all the same.
        books.add(Book.of(null, "r" + i, i % 3 == 1 ? 1 : 0, 0, 1, 1, edition));
      }
      Books all = new Books(books, APART, 1);
      assertThat(check(all, 3, 64 << 20).entities()).isEqualTo(lastEdition);

      assertThat(stages(all.flow(files, scratch, 3)).contains("records"))
          .isEqualTo(lastEdition == 2);
    }
  }

  /** Most pairs of the block have two titles or two years, and neither match nor conflict. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockWithFewMatchesIsSplitFromItsMatchFiles(boolean onePerSource) {
    Random random = new Random(1);
    List<Book> books = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      books.add(
          Book.of(
              "s" + i % 40,
              "r" + i,
              1,
              NONE,
              rarelyMissing(random, 30),
              rarelyMissing(random, 300),
              random.nextBoolean() ? NONE : random.nextInt(3)));
    }
    Books block = new Books(books, new EntityRules(-20, onePerSource), 1);
    // Comparisons without weight make so many outcomes that tiles are factored.
    String wide =
        block
                .job()
                .replace(
                    "compare:\n",
                    "compare:\n"
                        + IntStream.range(0, 8)
                            .mapToObj(
                                "  - {field: idle%d, levels: [{exact: true, weight: 0}], else: 0}\n"
                                    ::formatted)
                            .collect(Collectors.joining()))
            + "fields: {"
            + IntStream.range(0, 8)
                .mapToObj("idle%d: {from: year}"::formatted)
                .collect(Collectors.joining(", "))
            + "}";
    EntityFlow flow = block.flow(files, scratch, 2, wide);
    assertThat(flow.manifest().partsReaching(1)).isNotEqualTo(flow.manifest().sources());
    Map<String, String> found = Books.rows(files, Books.run(files, flow, 2, 64 << 20));
    assertThat(found.equals(block.expected())).as("the entities are as defined").isTrue();
  }

  private List<String> stages(Flow flow) {
    List<String> names = new ArrayList<>();
    Books.run(
        files,
        context -> flow.run(Books.watched(context, stage -> names.add(stage.name()))),
        3,
        64 << 20);
    return names;
  }

  private static int rarelyMissing(Random random, int values) {
    return random.nextInt(1000) == 0 ? NONE : random.nextInt(values);
  }

  private EntitySet check(Books books, int workers, long memory) {
    return books.runAndCompare(files, scratch, workers, memory, books.expected());
  }
}
