package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.Books.Book;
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

class IncrementalEntityFlowTest {
  private static final IncrementalFlow.Limits ANY_JOB =
      new IncrementalFlow.Limits(1000, 1000, Double.MAX_VALUE);
  private static final IncrementalEntityFlow.Limits ANY =
      new IncrementalEntityFlow.Limits(1000, 1000, 400);

  private static final IncrementalEntityFlow.Limits STAGED =
      new IncrementalEntityFlow.Limits(1000, 0);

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
  private String link = "";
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
      limits = random.nextBoolean() ? ANY : STAGED;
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
    assertThat(nights.stream().skip(1).flatMap(night -> night.stages().stream()))
        .as("the stages of a full run")
        .doesNotContain("rows");
  }

  /** One component has most records, and the rules cut it into small entities. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soDoesEveryRepairInsideAGiantComponent(int seed) {
    Random random = new Random(seed);
    int count = 1500;
    link = seed % 3 == 2 ? "link: across_sources\n" : "";
    EntityRules rules =
        new EntityRules(seed % 4 == 3 ? Double.NEGATIVE_INFINITY : -4, seed % 2 == 1);
    IntFunction<Book> version =
        i ->
            Book.of(
                "s" + i % 5,
                "r" + i,
                random.nextInt(count / 3),
                random.nextInt(count / 3),
                random.nextInt(2),
                random.nextInt(3),
                random.nextInt(4) - 2);
    Map<Integer, Book> live = new TreeMap<>();
    IntStream.range(0, count).forEach(i -> live.put(i, version.apply(i)));
    List<Decision> decisions =
        EntityOverridesTest.randomDecisions(live.values().stream().map(Book::id).toList(), random);
    Night night = null;
    for (int number = 0; number < 8; number++) {
      for (int left = number == 4 ? 200 : 1 + random.nextInt(6); left > 0; left--) {
        live.compute(
            random.nextInt(count + 50), (i, _) -> random.nextInt(3) == 0 ? null : version.apply(i));
      }
      List<Decision> some =
          decisions.stream().filter(_ -> seed % 5 > 2 && random.nextInt(20) > 0).toList();
      Night before = night;
      night = run(new Books(List.copyOf(live.values()), rules, 1, some), before, before);
      requireEqual(night);
      if (before != null) {
        assertThat(night.stages())
            .isSubsetOf("touched", "label", "group", "repair", "save", "largest");
        StoredEntities.requireRegrouped(files, set(before), set(night));
      }
    }
  }

  @Test
  void aRepairInsideAGiantComponentCostsTheSameAtAnySize() {
    long[] read = new long[2];
    long[] written = new long[2];
    for (int size = 0; size < 2; size++) {
      List<Book> chain =
          new ArrayList<>(Books.chain(size == 0 ? 10_000 : 80_000, i -> i % 4 == 0 ? i : -1));
      EntityRules rules = new EntityRules(-20, false);
      Night first = run(new Books(chain, rules, 1), null, null);
      chain.remove(5_001);
      Night second = run(new Books(chain, rules, 1), first, first);
      requireEqual(second);
      Flow again =
          new IncrementalEntityFlow(
              fullFlow(second.job(), second.books()), earlier(first, second.history()));
      List<Integer> tasks = new ArrayList<>();
      read[size] = -files.bytesRead();
      written[size] = -files.bytesStored();
      var _ =
          new LocalFlows(3, files)
              .run(context -> again.run(Books.watched(context, stage -> tasks.add(stage.size()))));
      read[size] += files.bytesRead();
      written[size] += files.bytesStored();
      assertThat(tasks).containsExactly(1, 1, 1);
    }
    assertThat(read[1]).isLessThan(read[0] * 3 / 2);
    assertThat(written[1]).isLessThan(written[0] * 3 / 2);
  }

  /** All its pairs would take 1.4 s of the budget. */
  @Test
  void aRegionOfOneBlockIsScoredOnlyAlongItsNeighbours() {
    List<Book> all = new ArrayList<>(List.of(book("hub", 1, -1), book("hub2", 1, -1)));
    IntStream.range(0, 1_200).forEach(i -> all.add(book("r" + i, 1, i / 2)));
    EntityRules rules = new EntityRules(-20, false);
    Night first = run(new Books(all, rules, 1), null, null);
    limits = new IncrementalEntityFlow.Limits(0.5, 0.2);
    memory = 256 << 20;
    Night second = run(new Books(all.subList(1, all.size()), rules, 1), first, first);

    requireEqual(second);
    assertThat(second.stages()).containsExactly("touched", "repair", "save");
  }

  @Test
  void oneTaskRepairsSomeHundredsOfChanges() {
    List<Book> all = IntStream.range(0, 4_000).mapToObj(i -> book("r" + i, i / 2, -1)).toList();
    Night first = run(new Books(all, EntityRules.NONE, 1), null, null);
    Books fewer = new Books(all.subList(601, all.size()), EntityRules.NONE, 1);
    Night dealt = run(fewer, first, first);
    limits = IncrementalEntityFlow.Limits.DEFAULT;
    Night alone = run(fewer, first, first);

    requireEqual(dealt);
    requireEqual(alone);
    assertThat(dealt.stages()).startsWith("touched", "label", "group", "repair");
    assertThat(alone.stages()).startsWith("touched", "repair", "save");
  }

  @Test
  void aRegionThatOutgrowsItsTaskLeavesOtherComponentsAlone() {
    List<Book> all = new ArrayList<>(pairs(0).books());
    IntStream.range(0, 40).forEach(i -> all.add(book("giant" + i, 1_000, i % 2)));
    EntityRules rules = new EntityRules(-20, false);
    all.add(book("bridge", 1_000, -1));
    Night first = run(new Books(all, rules, 1), null, null);
    limits = new IncrementalEntityFlow.Limits(0.5, 0.001);
    Night second = run(new Books(all.subList(0, all.size() - 1), rules, 1), first, first);

    requireEqual(second);
    assertThat(second.stages()).contains("repair", "dirty-rows").doesNotContain("rows");
    StoredEntities.requireRegrouped(files, set(first), set(second));
  }

  /** Records and decisions come and go, and the decisions change their order too. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soDoesEveryNightOfCrowdedDecisions(int seed) {
    Random random = new Random(seed);
    Books all = EntityOverridesTest.crowded(random);
    List<Decision> decisions = new ArrayList<>(all.overrides());
    Night night = run(all, null, null);
    for (int number = 0; number < 6; number++) {
      if (number % 2 == 1) {
        Collections.shuffle(decisions, random);
      }
      Books books =
          new Books(
              all.books().stream().filter(_ -> random.nextInt(40) > 0).toList(),
              all.rules(),
              all.minScore(),
              decisions.stream().filter(_ -> random.nextInt(15) > 0).toList());
      limits = List.of(ANY, STAGED, IncrementalEntityFlow.Limits.DEFAULT).get(random.nextInt(3));
      night = run(books, night, night);
      requireEqual(night);
      assertThat(Books.rows(files, set(night))).isEqualTo(books.expected());
    }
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
    requireEqual(second);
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

  @Test
  void aLostTableLeadsToAFullRun() {
    Night first = run(pairs(0), null, null);
    Night second = run(pairs(1), first, first);
    assertThat(second.stages()).doesNotContain("scan");
    files.lose(set(first).files().getFirst().name());

    Flow again =
        new IncrementalEntityFlow(
            fullFlow(second.job(), second.books()), earlier(first, second.history()), limits);
    assertThat(Books.rows(files, Books.run(files, again, workers, memory)))
        .isEqualTo(second.books().expected());
  }

  @Test
  void layersStayFewOverManyNights() {
    limits = IncrementalEntityFlow.Limits.DEFAULT;
    Night night = run(pairs(0), null, null);

    for (int changed = 1; changed <= 30; changed++) {
      night = run(pairs(changed), night, night);
      requireEqual(night);
      assertThat(night.stages()).doesNotContain("scan");
      assertThat(set(night).tables().records().storedRows()).isLessThan(132);
      assertThat(set(night).tables().records().layers()).hasSizeLessThan(6);
      assertThat(set(night).files()).hasSizeLessThan(14);
    }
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
    MatchFlow match = new MatchFlow(books.job() + link, snapshot);
    Object result =
        new LocalFlows(workers, files)
            .run(parent == null ? match : new IncrementalFlow(match, parent.job(), ANY_JOB))
            .commit()
            .result();
    IncrementalFlow.Parent job =
        new IncrementalFlow.Parent("job", match.yaml(), (MatchResult) result, snapshot);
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
    StoredEntities.requireEqual(files, set(night), night.full());
    EntitySet set = set(night);
    LargestEntitiesTest.requireExact(files, set);
    Books.rows(files, set).entrySet().stream()
        .limit(100)
        .forEach(
            row ->
                assertThat(set.entityOf(files, row.getKey(), 1).orElseThrow().id())
                    .isEqualTo(row.getValue()));
  }
}
