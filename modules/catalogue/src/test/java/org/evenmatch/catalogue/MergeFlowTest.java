package org.evenmatch.catalogue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.evenmatch.catalogue.TestCatalogue.row;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.catalogue.export.MarcOptions;
import org.evenmatch.catalogue.export.MergeFlow;
import org.evenmatch.catalogue.export.MergedExport;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.table.HashSpan;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MergeFlowTest {
  private static final List<String> SOURCES = List.of("a", "b", "c");

  @TempDir private Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void givesWhatDiffersFromAnyEarlierPublication(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    TestCatalogue test = new TestCatalogue(scratch, 16 << 10);
    List<Map<String, SortedMap<String, String>>> history = new ArrayList<>(List.of(Map.of()));
    for (int night = 0; night < 8; night++) {
      if (night > 1 && random.nextInt(4) == 0) {
        test.become(test.catalogue.revert(test.catalogue.lastNumber(), null, 0));
        history.add(history.get(history.size() - 2));
      } else {
        publishRandomRows(test, night == 0 ? 60 : 12, random);
        history.add(entities(test));
      }
      for (int since = 0; since < history.size(); since++) {
        String source = random.nextBoolean() ? null : SOURCES.get(random.nextInt(3));
        List<String> prefer = SOURCES.reversed().subList(0, random.nextInt(3));
        assertThat(merged(test, (long) since, source, prefer))
            .containsExactlyInAnyOrderElementsOf(
                expected(test, history.get(since), history.getLast(), source, prefer));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theChangesTurnAnyEarlierExportIntoTheLatest(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    TestCatalogue test = new TestCatalogue(scratch, 128 << 10);
    List<@Nullable String> readers = Arrays.asList(null, SOURCES.get(seed % SOURCES.size()));
    List<Export> earlier = new ArrayList<>();
    for (int night = 0; night < 6; night++) {
      if (night == 3 || (night > 1 && random.nextInt(4) == 0)) {
        test.become(test.catalogue.revert(test.catalogue.lastNumber(), null, 0));
      } else {
        publishRandomRows(test, night == 0 ? 60 : 12, random);
      }
      for (String source : readers) {
        Map<String, String> latest = applied(Map.of(), merged(test, null, source, List.of()));
        earlier.add(new Export(test.catalogue.latest().number(), source, latest));
        for (Export export : earlier) {
          if (Objects.equals(export.source(), source)) {
            assertThat(applied(export.rows(), merged(test, export.number(), source, List.of())))
                .as("source %s since %d", source, export.number())
                .isEqualTo(latest);
          }
        }
      }
    }
  }

  private record Export(long number, @Nullable String source, Map<String, String> rows) {}

  /** Loads rows as a library's system would: each replaces or deletes the one with its id. */
  private static Map<String, String> applied(Map<String, String> before, List<String> rows) {
    Map<String, String> after = new TreeMap<>(before);
    for (String row : rows) {
      String id = row.substring(0, row.indexOf(','));
      if (row.contains("\"deleted\"")) {
        assertThat(after.remove(id)).as("the row that %s deletes", row).isNotNull();
      } else {
        after.put(id, row);
      }
    }
    return after;
  }

  private static void publishRandomRows(TestCatalogue test, int each, SplittableRandom random) {
    SOURCES.forEach(source -> test.load(source, randomRows(source, each, random)));
    test.publish(100);
  }

  @Test
  void anEntityNeedNotFitInATasksSorter() throws IOException {
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    test.load(
        "a",
        IntStream.range(0, 60_000)
            .mapToObj(id -> row("a:" + id, id % 4 == 0 ? 0 : id, id))
            .toList());
    test.publish(100);

    assertThat(merged(test, null, null, List.of()).stream().sorted().toList())
        .isEqualTo(
            expected(test, Map.of(), entities(test), null, List.of()).stream().sorted().toList());
  }

  @Test
  void columnsKeepTheOrderInWhichTheyWereFirstPublished() throws IOException {
    TestCatalogue test = new TestCatalogue(scratch, 128 << 10);
    test.load("a", List.of(row("a:1", 1, 1)));
    test.nameFirst("z", "v");
    test.publish(100);
    test.nameFirst("new", "v", "z");
    test.publish(100);

    MergedExport.Stored stored =
        (MergedExport.Stored)
            test.run(
                MergeFlow.ofPublished(
                    test.catalogue,
                    test.publishedSnapshot(),
                    null,
                    null,
                    List.of(),
                    TableFormat.CSV));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new MergedExport(test.files, stored, TableFormat.CSV).write(0, stored.parts(), out);
    assertThat(out.toString(UTF_8).lines().findFirst().orElseThrow()).endsWith(",z,v,new");
  }

  @Test
  void tablesAloneGiveMarcOnlyIfItIsAdapted() throws IOException {
    TestCatalogue test = new TestCatalogue(scratch, 128 << 10);
    test.load("a", List.of(row("a:1", 1, 1)));
    test.publish(100);
    OutputFormat xml = new OutputFormat.Marc(MarcFormat.MARCXML);
    MergeFlow flow =
        MergeFlow.ofPublished(test.catalogue, test.publishedSnapshot(), null, null, List.of(), xml);

    MergedExport.Stored stored =
        (MergedExport.Stored) test.run(flow.with(new MarcOptions(true, null)));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new MergedExport(test.files, stored, xml).write(0, stored.parts(), out);
    assertThat(out.toString(UTF_8)).contains("[No title]", "(a)1");
    assertThatThrownBy(
            () -> new MergedExport(test.files, (MergedExport.Stored) test.run(flow), xml))
        .hasMessageContainingAll("lack: a.", "--adapt");
  }

  @Test
  void anUnknownSourceIsRefused() {
    TestCatalogue test = new TestCatalogue(scratch, 128 << 10);
    test.load("a", List.of(row("a:1", 1, 1)));
    test.publish(100);

    assertThatThrownBy(() -> merged(test, null, "x", List.of()))
        .hasMessageEndingWith("no source x");
    assertThatThrownBy(() -> merged(test, null, null, List.of("a", "y")))
        .hasMessageEndingWith("no source y");
  }

  @Test
  void soIsOneWhoseNameLiesBetweenThoseOfABatch() throws IOException {
    TestCatalogue test = new TestCatalogue(scratch, 128 << 10);
    test.load(null, List.of(row("a:1", 1, 1), row("c:1", 2, 1)));
    test.publish(100);

    assertThat(catchThrowable(() -> merged(test, null, "b", List.of())))
        .hasMessageEndingWith("no source b");
    assertThat(merged(test, null, "c", List.of("a"))).hasSize(1);
  }

  @Test
  void aSourceThatWasPublishedStaysKnownAfterARevertAndATrim() throws IOException {
    TestCatalogue test = new TestCatalogue(scratch, 128 << 10);
    test.load("a", List.of(row("a:1", 1, 1)));
    test.publish(100);
    test.load("b", List.of(row("b:1", 2, 1)));
    test.publish(100);
    test.revertTo(1);
    test.revertTo(1);
    test.become(test.catalogue.trimBefore(4, test.files));

    assertThat(merged(test, 4L, "b", List.of())).isEmpty();
    assertThatThrownBy(() -> merged(test, 4L, "ab", List.of()))
        .hasMessageEndingWith("no source ab");
  }

  private static List<TestSnapshots.Row> randomRows(
      String source, int count, SplittableRandom random) {
    return Stream.generate(() -> source + ":" + random.nextInt(40))
        .limit(count)
        .map(
            id ->
                random.nextInt(5) == 0
                    ? new TestSnapshots.Row(id, null)
                    : row(
                        id,
                        random.nextBoolean() ? id.hashCode() % 50 : random.nextInt(50),
                        random.nextInt(2)))
        .toList();
  }

  @Test
  void aFewEntitiesAreMergedWithoutReadingTheOtherRecords() throws IOException {
    long[] read = new long[2];
    for (int size = 0; size < 2; size++) {
      TestCatalogue test = new TestCatalogue(scratch, 64 << 20);
      test.load(
          "a",
          IntStream.range(0, size == 0 ? 20_000 : 160_000)
              .mapToObj(id -> TestCatalogue.row("a:" + id, id / 2, 0))
              .toList());
      test.publish(100);
      Map<String, SortedMap<String, String>> before = entities(test);
      test.load("a", List.of(TestCatalogue.row("a:7", 40, 1)));
      test.publish(100);
      Map<String, SortedMap<String, String>> after = entities(test);
      LastingId entity = test.latest().entityOf("a:7").orElseThrow();

      read[size] = -test.files.bytesRead();
      List<String> changed = merged(test, 1L, null, List.of());
      List<String> one =
          lines(
              test,
              MergeFlow.ofEntity(
                  test.catalogue,
                  test.publishedSnapshot(),
                  entity,
                  null,
                  List.of(),
                  TableFormat.JSONL));
      read[size] += test.files.bytesRead();

      assertThat(changed)
          .hasSize(2)
          .containsExactlyInAnyOrderElementsOf(expected(test, before, after, null, List.of()));
      assertThat(one).isEqualTo(changed.stream().filter(row -> row.contains("a:7")).toList());
    }
    assertThat(read[1]).isLessThan(2 * read[0]);
  }

  /** Each entity's members with their values. */
  private static Map<String, SortedMap<String, String>> entities(TestCatalogue test) {
    Map<String, SortedMap<String, String>> entities = new HashMap<>();
    test.latest()
        .forEachRecord(
            HashSpan.ALL,
            (id, entity) ->
                entities
                    .computeIfAbsent(entity.toString(), _ -> new TreeMap<>())
                    .put(id.toString(), test.live.get(id.toString())));
    return entities;
  }

  private static List<String> expected(
      TestCatalogue test,
      Map<String, SortedMap<String, String>> before,
      Map<String, SortedMap<String, String>> after,
      @Nullable String source,
      List<String> prefer) {
    Predicate<Map<String, String>> held =
        members ->
            source == null || members.keySet().stream().anyMatch(id -> id.startsWith(source));
    List<String> rows = new ArrayList<>();
    after.forEach(
        (entity, members) -> {
          if (held.test(members) && !members.equals(before.get(entity))) {
            String base =
                prefer.stream()
                    .flatMap(each -> members.keySet().stream().filter(id -> id.startsWith(each)))
                    .findFirst()
                    .orElse(members.firstKey());
            rows.add(
                "{\"entity_id\":\"%s\",\"members\":[\"%s\"],\"v\":\"%s\"}"
                    .formatted(entity, String.join("\",\"", members.keySet()), members.get(base)));
          }
        });
    before.forEach(
        (entity, members) -> {
          if (held.test(members) && !(after.containsKey(entity) && held.test(after.get(entity)))) {
            String successor =
                LastingId.issued(entity)
                    .filter(_ -> !after.containsKey(entity))
                    .flatMap(test.latest()::entity)
                    .map(found -> ",\"successor\":\"" + found.id() + "\"")
                    .orElse("");
            rows.add(
                "{\"entity_id\":\"%s\",\"members\":[],\"deleted\":\"true\"%s}"
                    .formatted(entity, successor));
          }
        });
    return rows;
  }

  private static List<String> merged(
      TestCatalogue test, @Nullable Long since, @Nullable String source, List<String> prefer)
      throws IOException {
    return lines(
        test,
        MergeFlow.ofPublished(
            test.catalogue, test.publishedSnapshot(), since, source, prefer, TableFormat.JSONL));
  }

  private static List<String> lines(TestCatalogue test, MergeFlow flow) throws IOException {
    MergedExport.Stored stored = (MergedExport.Stored) test.run(flow);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new MergedExport(test.files, stored, TableFormat.JSONL).write(0, stored.parts(), out);
    return out.toString(UTF_8).lines().toList();
  }
}
