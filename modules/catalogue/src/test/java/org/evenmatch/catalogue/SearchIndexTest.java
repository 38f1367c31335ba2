package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.catalogue.TestCatalogue.row;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evenmatch.catalogue.read.CatalogueReader;
import org.evenmatch.catalogue.read.Editions;
import org.evenmatch.catalogue.search.MatchSearch;
import org.evenmatch.catalogue.search.NewRecords;
import org.evenmatch.catalogue.search.WordSearch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.runtime.MemoryPlan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SearchIndexTest {
  @TempDir private Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void searchesMissNothingOverNightsAndReverts(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    TestCatalogue test = new TestCatalogue(scratch, 16 << 10);
    List<Map<String, String>> history = new ArrayList<>();
    for (int night = 0; night < 6; night++) {
      if (night == 3) {
        test.become(test.catalogue.revert(test.catalogue.lastNumber(), null, 0));
        history.add(history.get(night - 2));
      } else {
        for (String source : List.of("a", "b", "c", "d")) {
          test.load(
              source,
              random
                  .ints(night == 0 ? 400 : 3, 0, 400)
                  .mapToObj(id -> row(source + ":" + id, random.nextInt(20), random.nextInt(3)))
                  .toList());
        }
        test.publish(100);
        history.add(Map.copyOf(test.live));
      }
      Opened published = open(test, test.files);
      for (int group = 0; group < 20; group++) {
        String value = Objects.requireNonNull(row("", group, random.nextInt(3)).value());
        assertThat(find(published, "v=" + value))
            .containsExactlyInAnyOrderElementsOf(having(history.getLast(), value));
        assertThat(match(published, value))
            .containsExactlyInAnyOrderElementsOf(having(history.getLast(), value.substring(0, 6)));
      }
    }
  }

  @Test
  void aSearchReadsOnlySegmentsThatHaveItsWordsAndANightKeepsTheirIndex() throws IOException {
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    // One file has room for fewer segments.
    IntStream.range(0, 300)
        .forEach(at -> test.load("s" + at, List.of(row("s" + at + ":1", at, 0))));
    test.publish(100);
    List<FileRef> first = test.latest().index();
    test.load("t", List.of(row("t:1", 299, 0)));
    test.publish(100);
    assertThat(test.latest().index()).containsAnyElementsOf(first);

    Set<FileRef> read = ConcurrentHashMap.newKeySet();
    Opened published =
        open(
            test,
            (file, offset, length) -> {
              read.add(file);
              return test.files.read(file, offset, length);
            });
    assertThat(find(published, "v=100299 0")).containsExactly("s299:1", "t:1");
    assertThat(find(published, "id=s299")).containsExactly("s299:1");
    assertThat(
            test.publishedSnapshot().batches().stream()
                .flatMap(batch -> batch.segments().stream())
                .map(Segment::file)
                .filter(read::contains))
        .hasSize(2);
  }

  @Test
  void matchReadsOnlyWhatThePublicationKeepsOfItsJobAndScansIfThatIsLost() throws IOException {
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    test.load(
        "s", IntStream.range(0, 3000).mapToObj(at -> row("s:" + at, at % 2 * at, 0)).toList());
    test.publish(100);
    test.load("t", List.of(row("t:1", 299, 0), row("t:2", 0, 0)));
    test.publish(100);
    PublishedKeys keys = Objects.requireNonNull(test.catalogue.editions().getFirst().job().keys());
    Set<FileRef> read = ConcurrentHashMap.newKeySet();
    Opened published =
        open(
            test,
            (file, offset, length) -> {
              read.add(file);
              return test.files.read(file, offset, length);
            });
    List<String> values = List.of("100299", "100000");
    for (String value : values) {
      assertThat(match(published, value))
          .containsExactlyInAnyOrderElementsOf(having(test.live, value));
    }
    read.removeAll(test.kept());
    assertThat(keys.files(test.files)).containsAll(read);

    for (FileRef lost : keys.files(test.files)) {
      FileSource without =
          (file, offset, length) ->
              (file.equals(lost) ? new MemoryFiles() : test.files).read(file, offset, length);
      for (String value : values) {
        assertThat(match(open(test, without), value))
            .containsExactlyInAnyOrderElementsOf(having(test.live, value));
      }
    }
  }

  private static List<String> having(Map<String, String> live, String prefix) {
    return live.keySet().stream().filter(id -> live.get(id).startsWith(prefix)).toList();
  }

  private record Opened(CatalogueReader reader, FileWork.Runner holders) {}

  private static Opened open(TestCatalogue test, FileSource files) {
    Editions editions =
        new Editions() {
          @Override
          public FileSource files() {
            return files;
          }

          @Override
          public Snapshot snapshot(String dataset, Catalogue.Kept edition) {
            return test.publishedSnapshot();
          }
        };
    return new Opened(
        new CatalogueReader(editions, test.catalogue, null), FileWork.Runner.here(files));
  }

  private static List<String> find(Opened opened, String term) {
    return column(
        0,
        out ->
            opened.reader.search(
                opened.holders,
                published ->
                    new WordSearch(published, List.of(term), null, null, Long.MAX_VALUE)
                        .write(TableFormat.CSV, out)));
  }

  private List<String> match(Opened opened, String value) throws IOException {
    NewRecords records = new NewRecords(ReadOptions.DEFAULT);
    byte[] table = ("id,v\n1," + value + "\n").getBytes(StandardCharsets.UTF_8);
    records.read(
        "new.csv",
        new ByteArrayInputStream(table),
        scratch,
        MemoryPlan.of(256 << 20, 1).libraryBudget(1));
    return column(
        1,
        out ->
            opened.reader.match(
                opened.holders,
                target -> MatchSearch.write(target, records, null, TableFormat.CSV, out, _ -> {})));
  }

  private static List<String> column(int number, Consumer<OutputStream> table) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    table.accept(out);
    return out.toString(StandardCharsets.UTF_8)
        .lines()
        .skip(1)
        .map(row -> row.split(",", -1)[number])
        .toList();
  }
}
