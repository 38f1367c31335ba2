package org.evenmatch.entity.split;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.entity.Books;
import org.evenmatch.entity.Books.Book;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.entity.component.ContractionLimits;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.EntityRules;
import org.evenmatch.task.Stage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Owners with little room find the same entities. */
class SmallOwnersTest {
  private static final int NONE = -1;
  private static final int HOMES = 4;
  private static final int MEMBERS = 1200;

  private final MemoryFiles files = new MemoryFiles();
  private final List<Stage<?>> stages = new ArrayList<>();
  @TempDir private Path scratch;

  @Test
  void twoComponentsThatFitOnlyApartGetAnOwnerEach() {
    assertThat(membersOfOwners(250_000)).containsExactlyInAnyOrder(MEMBERS, MEMBERS, 0, 0);
  }

  @Test
  void componentsThatFitTogetherAreNotSentTwice() {
    assertThat(membersOfOwners(64 << 20)).containsExactlyInAnyOrder(2 * MEMBERS, 0, 0, 0);
    assertThat(stages).extracting(Stage::name).doesNotContain("members-dealt");
  }

  @Test
  void noHashLeadsToTheOwnerOfAGiant() {
    IdView giant = IdView.of("giant");
    ComponentOwners owners =
        ComponentOwners.deal(List.of(new ComponentOwners.Size(giant.hash(), 500)), HOMES, 100);

    assertThat(IntStream.range(0, 100).map(i -> owners.of(IdView.of("c" + i), HOMES)).distinct())
        .hasSize(HOMES - 1)
        .doesNotContain(owners.of(giant, HOMES));
  }

  /** Small blocks give most records conflicts of their own. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theRecordsOfConflictClassesSpill(int seed) {
    Random random = new Random(seed);
    List<Book> books = new ArrayList<>();
    for (int i = 0; i < 2500; i++) {
      int edition = i % 500 == 0 ? NONE : 1 + random.nextInt(2);
      int title = random.nextInt(seed == 0 ? 3 : 100);
      books.add(Book.of(null, "r" + i, edition % 2, random.nextInt(700), title, NONE, edition));
    }

    run(new Books(books, new EntityRules(seed == 0 ? -20 : -101, false), -5), 1);

    assertThat(stages).extracting(Stage::name).contains("matches");
  }

  /** Runs two chains whose least ids have one home. */
  private List<Integer> membersOfOwners(long room) {
    List<String> names =
        IntStream.range(0, 100)
            .mapToObj(i -> "c" + i + "-")
            .filter(name -> IdView.partition(IdView.of(name + 0).hash(), HOMES) == 0)
            .limit(2)
            .toList();
    List<Book> books = new ArrayList<>();
    for (int i = 0; i < 2 * MEMBERS; i++) {
      int key = i + i / MEMBERS * MEMBERS;
      String name = names.get(i / MEMBERS) + i % MEMBERS;
      books.add(Book.of(null, name, key / 2, (key + 1) / 2, 1, 1, i / 500));
      if (i % 500 == 0) {
        books.getLast().values()[4] = NONE;
      }
    }
    run(new Books(books, new EntityRules(-20, false), 1), room);
    Stage<?> sorted =
        stages.stream().filter(it -> it.name().startsWith("sort-members")).toList().getLast();
    return sorted.await().stream()
        .map(task -> ((SortMembers.Found) task.summary()).large())
        .toList();
  }

  private void run(Books books, long room) {
    EntityFlow flow = books.flow(files, scratch, 2);
    ContractionLimits sizes =
        new ContractionLimits(10_000, books.books().size() / HOMES, 20, 1 << 20, room, 2);
    var set =
        Books.run(
            files,
            context -> {
              context.decide("entity-sizes", ContractionLimits.class, () -> sizes);
              context.decide(ComponentSplitter.OWNER_MEMORY, Long.class, () -> 0L);
              return flow.run(Books.watched(context, stages::add));
            },
            2,
            200_000);
    assertThat(Books.rows(files, set).equals(books.expected())).as("as defined").isTrue();
  }
}
