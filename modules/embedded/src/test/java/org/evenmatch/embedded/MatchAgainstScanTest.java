package org.evenmatch.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evenmatch.analysis.SubBlockProbe;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.Packed;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.read.CatalogueReader;
import org.evenmatch.catalogue.search.MatchSearch;
import org.evenmatch.catalogue.search.MatchTarget;
import org.evenmatch.catalogue.search.NewRecords;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.runtime.MemoryPlan;
import org.evenmatch.runtime.RunCache;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Look-ups and tiles must give the plain scan's answer, over a chain of jobs. */
class MatchAgainstScanTest {
  private static final int RECORDS = 1200;
  private static final List<String> SOURCES = List.of("a", "b", "c");

  @SuppressWarnings("InlineFormatString") // It is too long to read inline.
  private static final String JOB =
      """
      dataset: d
      %s
      blocking: [[title], [title, kind], [series], [tags]]
      threshold: 4
      compare:
        - field: name
          levels: [%s{exact: true, weight: 3}, {levenshtein: 1, weight: 1.5}]
        - {field: title, levels: [{exact: true, weight: 1}], else: -0.3}
        - {field: tags, levels: [{exact: true, weight: 2}]}
      %s
      """;

  /** With these, a model has so many outcomes that its pages are factored. */
  private static final String MORE_COMPARISONS =
      "  - {field: kind, levels: [{exact: true, weight: 0.25}, {levenshtein: 1, weight: 0}]}\n";

  @TempDir private Path scratch;

  private final MemoryBudget budget = MemoryPlan.of(1 << 30, 1).libraryBudget(1);
  private final ValueCache cache = new RunCache(budget);
  private final Set<String> kindsOfWork = ConcurrentHashMap.newKeySet();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 5));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void tablesAndTilesGiveTheAnswersOfAScan(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    String job =
        seed % 5 == 4
            ? "{dataset: d, blocking: [[title], [tags]], threshold: -99}"
            : JOB.formatted(
                seed % 2 == 1 ? "link: across_sources" : "",
                seed % 5 >= 2 ? "{exact: true, rarer_than: 15, weight: 6}, " : "",
                seed % 3 == 0 ? MORE_COMPARISONS.repeat(8) : "");
    try (Engine engine = Engine.open()) {
      for (int round = 0; round < 3; round++) {
        for (String source : SOURCES) {
          IntStream ids =
              round == 0 ? IntStream.range(0, RECORDS) : random.ints(8, 0, RECORDS + 99);
          engine.add(source, records(random, ids));
        }
        engine.catalogue().publish(engine.run(job), 100);
        CatalogueReader reader = engine.catalogue().latest();
        FileWork.Runner holders = overWire(engine.catalogue().here(cache));
        // One request has more pairs in a block than one answer holds.
        for (int count : List.of(1, 1, 1, 1, 6, seed == 0 && round == 2 ? 150 : 2)) {
          NewRecords asked =
              read(records(random, IntStream.range(0, count)), SOURCES.get(count % 3));
          double minScore = count > 100 || random.nextBoolean() ? -99 : 4;
          kindsOfWork.remove("WithKeys");
          String fast = match(reader::match, holders, asked, minScore);
          assertThat(kindsOfWork).doesNotContain("WithKeys");
          assertThat(fast).isEqualTo(match(reader::matchByScan, holders, asked, minScore));
        }
      }
    }
    assertThat(kindsOfWork).contains(seed == 0 ? "split" : "SubBlockProbe");
  }

  /** Two giants overlap, one lies inside another, and a few records have a hundred keys. */
  private static List<Map<String, Object>> records(SplittableRandom random, IntStream ids) {
    List<Map<String, Object>> records = new ArrayList<>();
    for (int id : ids.toArray()) {
      int tags = random.nextInt(40) == 0 ? 100 : random.nextInt(3);
      records.add(
          Map.of(
              "id",
              id,
              "title",
              random.nextInt(3) == 0 ? "Poems" : "Title " + random.nextInt(500),
              "kind",
              random.nextInt(8) == 0 ? "map" : "book",
              "series",
              random.nextInt(5) == 0 ? "Reports" : "Series " + random.nextInt(900),
              "name",
              "Name " + random.nextInt(1 + random.nextInt(400)),
              "tags",
              random.ints(tags, 0, 9000).mapToObj(tag -> "t" + tag).toList()));
    }
    return records;
  }

  private NewRecords read(List<Map<String, Object>> records, String source) throws IOException {
    NewRecords read = new NewRecords(JsonLinesStream.options(source));
    read.read("records", new JsonLinesStream(records.iterator()), scratch, budget);
    return read;
  }

  /** Sends work as a node does, and keeps its values from one publication to the next. */
  private FileWork.Runner overWire(FileWork.Runner here) {
    return new FileWork.Runner() {
      @Override
      public <A extends Packed> A run(FileWork<A> work) {
        kindsOfWork.add(work.getClass().getSimpleName());
        FileWork<?> sent = Wire.decode(Wire.encode(work), FileWork.class);
        A answer = Wire.decode(Wire.encode(here.run(sent)), work.answerType());
        if (answer instanceof SubBlockProbe.Matches matches && matches.tooMany()) {
          kindsOfWork.add("split");
        }
        return answer;
      }

      @Override
      public ValueCache cache() {
        return here.cache();
      }
    };
  }

  private static String match(
      BiConsumer<FileWork.Runner, Consumer<MatchTarget>> way,
      FileWork.Runner holders,
      NewRecords asked,
      double minScore) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    way.accept(
        holders,
        target -> MatchSearch.write(target, asked, minScore, TableFormat.CSV, out, _ -> {}));
    return out.toString(UTF_8);
  }
}
