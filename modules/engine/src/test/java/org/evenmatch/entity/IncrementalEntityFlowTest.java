package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.Books.Book;
import org.evenmatch.entity.stored.EntityFile;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.LargestEntitiesTest;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobFile;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.result.Manifest;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class IncrementalEntityFlowTest {
  private static final IncrementalFlow.Limits ANY_JOB =
      new IncrementalFlow.Limits(1000, 1000, Double.MAX_VALUE);
  private static final IncrementalEntityFlow.Limits ANY =
      new IncrementalEntityFlow.Limits(1000, 1000);

  /**
   * A job with the results up to its own, its entities, the same computed in full, and the stages
   * that its own took.
   */
  private record Night(
      IncrementalFlow.Parent job,
      List<MatchResult> history,
      Books books,
      FileRef directory,
      EntitySet full,
      List<String> stages) {}

  private final MemoryFiles files = new MemoryFiles();
  private IncrementalEntityFlow.Limits limits = ANY;
  private int workers = 2;
  private long memory = 64 << 20;
  @TempDir private Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("evenmatch.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyNightEqualsAFullRunAndTheDefinition(int seed) {
    Random random = new Random(seed);
    Books first = EntityRulesTest.randomBooks(seed, random);
    EntityRules rules = seed % 5 == 0 ? EntityRules.NONE : first.rules();
    List<Book> pool =
        first.books().stream()
            .map(
                book ->
                    book.source() == null
                        ? Book.of("t" + random.nextInt(9), book.id(), book.values())
                        : book)
            .toList();
    List<Decision> decisions =
        EntityOverridesTest.randomDecisions(pool.stream().map(Book::id).toList(), random);
    List<String> decided = decisions.stream().flatMap(Decision::ids).toList();
    Map<String, Book> live = new TreeMap<>();
    pool.forEach(book -> live.put(book.id(), book));
    List<Night> nights = new ArrayList<>();
    for (int night = 0; night < 5; night++) {
      int rarity = List.of(10, 100, 1000).get(random.nextInt(3));
      for (Book book : pool.subList(1, pool.size())) {
        if (random.nextInt(decided.contains(book.id()) ? 10 : rarity) == 0) {
          Book changed =
              new Book(book.id(), book.source(), pool.get(random.nextInt(pool.size())).values());
          live.compute(book.id(), (_, old) -> old != null && random.nextBoolean() ? null : changed);
        }
      }
      workers = 1 + random.nextInt(5);
      memory = random.nextBoolean() ? 100_000 : 64 << 20;
      Books books =
          new Books(
              List.copyOf(live.values()),
              rules,
              first.minScore(),
              decisions.stream().filter(_ -> seed % 7 != 1 && random.nextInt(10) > 0).toList());
      nights.add(
          night == 0
              ? run(books, null, null)
              : run(
                  books, nights.getLast(), nights.get(Math.max(0, night - 1 - random.nextInt(2)))));
      requireEqual(nights.getLast());
    }
    assertThat(Books.rows(files, set(nights.getLast())).equals(nights.getLast().books().expected()))
        .isTrue();
    assertThat(set(nights.getLast()).parts()).isEqualTo(set(nights.getFirst()).parts());
  }

  @Test
  void aDeletionFreesAJoinThatARuleForbade() {
    EntityRules rules = new EntityRules(-20, false);
    List<Book> records =
        List.of(book("a", 1, 4), book("b", 1, -1), book("c", 1, 5), book("d", 2, 1));
    Night first = run(new Books(records, rules, 1), null, null);
    Night second = run(new Books(records.subList(1, 4), rules, 1), first, first);

    assertThat(Books.rows(files, set(first))).containsEntry("c", "c");
    assertThat(Books.rows(files, set(second))).isEqualTo(Map.of("b", "b", "c", "b", "d", "d"));
    assertThat(set(second).splitComponentOf(files, "c", 9)).isEmpty();
    assertThat(set(second).entityOf(files, "c", 9).orElseThrow().members())
        .containsExactly("b", "c");
  }

  @Test
  void aRecordThatComesAgainWithoutItsSourceStillBelongsToIt() {
    EntityRules rules = new EntityRules(Double.NEGATIVE_INFINITY, true);
    Book kept = Book.of("s", "a", book("", 1, 1).values());
    Book other = Book.of("t", "c", book("", 2, 1).values());
    Night first =
        run(
            new Books(List.of(kept, Book.of("s", "b", other.values()), other), rules, 1),
            null,
            null);
    Night second = run(new Books(List.of(kept, book("s:b", 1, 1), other), rules, 1), first, first);

    assertThat(Books.rows(files, set(first)))
        .isEqualTo(Map.of("s:a", "s:a", "s:b", "s:b", "t:c", "s:b"));
    assertThat(Books.rows(files, set(second)))
        .isEqualTo(Map.of("s:a", "s:a", "s:b", "s:b", "t:c", "t:c"));
  }

  @Test
  void unchangedRecordsPartWhenTheSourceThatTheirIdsNameComes() {
    EntityRules rules = new EntityRules(Double.NEGATIVE_INFINITY, true);
    Book a = book("s:a", 1, 1);
    Book b = book("s:b", 1, 1);
    Book unrelated = Book.of("s", "c", book("", 2, 1).values());
    Night first = run(new Books(List.of(a, b), rules, 1), null, null);
    Night second = run(new Books(List.of(a, b, unrelated), rules, 1), first, first);

    assertThat(Books.rows(files, set(first))).containsEntry("s:b", "s:a");
    assertThat(Books.rows(files, set(second))).containsEntry("s:b", "s:b");
  }

  @Test
  void soTheyDoWhileThatSourceIsEmpty() {
    EntityRules rules = new EntityRules(Double.NEGATIVE_INFINITY, true);
    Books books = new Books(List.of(book("s:a", 1, 1), book("s:b", 1, 1)), rules, 1);
    Books undone = new Books(List.of(Book.of("s", "c", book("", 2, 1).values())), rules, 1);
    Night first = run(books, null, null);
    List<Batch> batches = new ArrayList<>(first.job().snapshot().batches());
    batches.add(undone.snapshot(files, scratch).batches().getFirst().emptied(false));

    Night second = run(books, new Snapshot(batches), first, first);
    Night third = run(books, first.job().snapshot(), second, second);

    assertThat(Books.rows(files, set(second))).containsEntry("s:b", "s:b");
    assertThat(Books.rows(files, set(third))).containsEntry("s:b", "s:a");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLostPartLeadsToAFullRun(int changed) {
    Night first = run(pairs(0), null, null);
    Night second = run(pairs(changed), first, first);
    assertThat(second.stages().contains("scan")).isEqualTo(changed > 0);
    files.lose(set(first).parts().getFirst().name());

    Flow again =
        new IncrementalEntityFlow(
            fullFlow(second.job(), second.books()), earlier(first, second.history()), limits);
    assertThat(Books.rows(files, Books.run(files, again, workers, memory)))
        .isEqualTo(second.books().expected());
  }

  @Test
  void patchesStayBoundedOverManyNights() {
    limits = IncrementalEntityFlow.Limits.DEFAULT;
    Night night = run(pairs(0), null, null);
    int full = 0;
    for (int changed = 1; changed <= 30; changed++) {
      night = run(pairs(changed), night, night);
      requireEqual(night);
      assertThat(set(night).files()).hasSizeLessThan(3);
      assertThat(set(night).counts().patched()).isLessThan(32);
      full += set(night).patches() == null ? 1 : 0;
    }
    assertThat(full).isBetween(1, 4);
  }

  @Test
  void allEntitiesAreCountedAgainOnlyWhenFewOfTheLargestAreLeft() {
    List<Book> all = IntStream.range(1000, 2000).mapToObj(i -> book("r" + i, i / 2, 1)).toList();
    Night night = run(new Books(all, EntityRules.NONE, 1), null, null);
    List<Boolean> counted = new ArrayList<>();
    for (int gone : List.of(121, 240, 360)) {
      night = run(new Books(all.subList(gone, all.size()), EntityRules.NONE, 1), night, night);
      requireEqual(night);
      counted.add(night.stages().contains("largest"));
    }
    assertThat(counted).containsExactly(false, true, false);
  }

  /** A hundred records in pairs, from the one with this number on. */
  private static Books pairs(int first) {
    return new Books(
        IntStream.range(first, first + 100).mapToObj(i -> book("r" + i, i / 2, 1)).toList(),
        EntityRules.NONE,
        1);
  }

  private static Book book(String id, int key, int edition) {
    return Book.of(null, id, key, -1, 1, 1, edition);
  }

  private Night run(Books books, @Nullable Night parent, @Nullable Night ancestor) {
    return run(books, books.snapshot(files, scratch), parent, ancestor);
  }

  private Night run(
      Books books, Snapshot snapshot, @Nullable Night parent, @Nullable Night ancestor) {
    MatchFlow match = new MatchFlow(books.job(), snapshot);
    Object result =
        new LocalFlows(workers, files)
            .run(parent == null ? match : new IncrementalFlow(match, parent.job(), ANY_JOB))
            .commit()
            .result();
    IncrementalFlow.Parent job =
        new IncrementalFlow.Parent("job", books.job(), (MatchResult) result, snapshot);
    List<MatchResult> history = new ArrayList<>(parent == null ? List.of() : parent.history());
    history.add(job.result());
    EntityFlow full = fullFlow(job, books);
    Flow own =
        ancestor == null
            ? full
            : new IncrementalEntityFlow(full, earlier(ancestor, history), limits);
    List<String> stages = new ArrayList<>();
    // The lambda has no fallback, which would hide a failure.
    Object directory =
        new LocalFlows(workers, memory, files)
            .run(context -> own.run(Books.watched(context, stage -> stages.add(stage.name()))))
            .commit()
            .result();
    return new Night(
        job,
        history,
        books,
        (FileRef) directory,
        Books.run(files, full, workers, 64 << 20),
        stages);
  }

  private EntityFlow fullFlow(IncrementalFlow.Parent job, Books books) {
    Manifest manifest = Manifest.read(files, job.result().manifest(), JobFile.parse(job.yaml()));
    return new EntityFlow(
        job.snapshot(), manifest, job.yaml(), books.minScore(), books.overrides());
  }

  private static IncrementalEntityFlow.Earlier earlier(Night night, List<MatchResult> history) {
    return new IncrementalEntityFlow.Earlier(
        night.job(),
        night.books().overrides(),
        night.directory(),
        history.subList(night.history().size(), history.size()));
  }

  private EntitySet set(Night night) {
    return EntitySet.read(files, night.directory());
  }

  private void requireEqual(Night night) {
    assertThat(allRows(set(night)).equals(allRows(night.full())))
        .as("the rows of all listings")
        .isTrue();
    assertThat(set(night).counts())
        .usingRecursiveComparison()
        .ignoringFields("patched")
        .isEqualTo(night.full().counts());
    EntitySet set = set(night);
    LargestEntitiesTest.requireExact(files, set);
    Books.rows(files, set).entrySet().stream()
        .limit(100)
        .forEach(
            row ->
                assertThat(set.entityOf(files, row.getKey(), 1).orElseThrow().id())
                    .isEqualTo(row.getValue()));
  }

  private List<String> allRows(EntitySet set) {
    List<String> rows = new ArrayList<>();
    for (int part = 0; part < set.parts().size(); part++) {
      for (EntityFile.Listing listing : EntityFile.Listing.values()) {
        int first = listing.firstPage(set.pages());
        set.part(part)
            .read(
                files,
                first,
                first + set.pages(),
                row -> rows.add(listing + " " + row.id.text() + " " + row.group.text()));
      }
    }
    return rows.stream().sorted().toList();
  }
}
