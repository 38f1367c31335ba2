package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.TableFormat;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineMergedTest {
  private static final String JOB =
      """
      dataset: d
      blocking: [[title]]
      threshold: 1
      compare: [{field: title, levels: [{exact: true, weight: 5}]}]
      """;

  private static final OutputFormat MARCXML = OutputFormat.named("marcxml");

  @TempDir private Path folder;

  @Test
  void the005RisesWithEachChangeAndTheChangesFitEveryEarlierExport() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    try (Engine engine = open()) {
      EngineCatalogue catalogue = engine.catalogue();
      List<Map<String, String>> exports = new ArrayList<>();
      Map<String, String> versions = new TreeMap<>();
      for (int night = 1; night <= 10; night++) {
        if (night % 4 == 0 || night == 9) {
          var _ = catalogue.revert(night - 1L);
        } else {
          StringBuilder dump = new StringBuilder("<collection>");
          for (int id = night == 1 ? 0 : 17; id < 20; id++) {
            int number = night == 1 ? id : random.nextInt(20);
            dump.append(original(number, 2000 + random.nextInt(99), random.nextInt(12)));
          }
          load(engine, "a.xml", dump + "</collection>");
          var _ = catalogue.publish(engine.run(JOB));
        }
        Map<String, String> latest = applied(Map.of(), merged(engine, null, MARCXML));
        Map<String, String> before = exports.isEmpty() ? Map.of() : exports.getLast();
        for (String record : records(merged(engine, night - 1L, MARCXML))) {
          assertThat(record).doesNotContain("#");
          assertThat(versions.getOrDefault(control(record, "001"), ""))
              .isLessThan(control(record, "005"));
          versions.put(control(record, "001"), control(record, "005"));
        }
        assertThat(before.isEmpty() || latest.values().stream().anyMatch(before::containsValue))
            .as("some record stays the same")
            .isTrue();
        exports.add(latest);
        for (int since = 1; since <= night; since++) {
          assertThat(applied(exports.get(since - 1), merged(engine, (long) since, MARCXML)))
              .isEqualTo(latest);
        }
      }
    }
  }

  @Test
  void aSourceThatJoinsChangesOthersRecordsOnlyWithTheir005s() throws IOException {
    String cites =
        original(1, 2000, 1)
            .replace(
                "</record>",
                field("035", "a(late)7") + field("583", "aRetained", "5late") + "</record>");
    try (Engine engine = open()) {
      load(engine, "a.xml", cites);
      var _ = engine.catalogue().publish(engine.run(JOB));
      Map<String, String> first = applied(Map.of(), merged(engine, null, MARCXML));
      Path late = Files.writeString(folder.resolve("late.xml"), original(7, 2000, 2));
      engine.load(late, ReadOptions.DEFAULT.withSource("late"));
      for (int night = 2; night <= 5; night++) {
        if (night == 3) {
          var _ = engine.catalogue().revert();
          assertThat(merged(engine, 3, "late")).doesNotContain("<record>");
        } else {
          load(engine, "a.xml", night == 5 ? cites.replace("2000", "2001") : cites);
          var _ = engine.catalogue().publish(engine.run(JOB));
        }
        String all = merged(engine, null, MARCXML);
        assertThat(applied(first, merged(engine, 1L, MARCXML))).isEqualTo(applied(Map.of(), all));
        assertThat(all.contains("Retained")).isEqualTo(night < 5);
      }
    }
  }

  @Test
  void changesInParquetAreRefusedUnlessTheyHaveTheEarlierTypes() throws IOException {
    try (Engine engine = open()) {
      for (String issn : List.of("1", "[1,2]", "[2,3],\"new\":[1,2]", "4")) {
        load(engine, "a.jsonl", "{\"id\":1,\"title\":\"Annals\",\"issn\":" + issn + "}");
        long number = engine.catalogue().publish(engine.run(JOB));
        if (number == 2) {
          assertRefused(engine, 1, "the field issn is a list in Parquet, unlike in publication 1");
        } else if (number == 3) {
          assertThat(merged(engine, 2L, TableFormat.PARQUET)).startsWith("PAR1");
        }
      }
      assertRefused(engine, 2, "the field issn is no list in Parquet");
      assertThat(merged(engine, 1L, TableFormat.PARQUET)).startsWith("PAR1");
      assertThat(merged(engine, 2L, TableFormat.CSV)).contains("Annals");

      var _ = engine.catalogue().revert();
      assertRefused(engine, 4, "the field issn is a list in Parquet");
      assertThat(merged(engine, 3L, TableFormat.PARQUET)).startsWith("PAR1");
    }
  }

  @Test
  void aPlaceholderGivesWayAlsoInTheChangesAfterTheJobHasNamedIt() throws IOException {
    try (Engine engine = open()) {
      load(engine, "a.csv", "id,title,mail,city\n1,A,n/a,n/a\n2,A,a@b.org,\n3,B,n/a,n/a\n");
      var _ = engine.catalogue().publish(engine.run(JOB));
      String job =
          JOB.replace("[[title]]", "[[title], [title, both]]")
              + "fields: {both: {from: [mail, city], normalize: [{missing: [n/a]}]}}";
      var _ = engine.catalogue().publish(engine.run(job));

      assertThat(merged(engine, 1L, TableFormat.JSONL))
          .contains("\"mail\":\"a@b.org\"", "\"mail\":\"n/a\"")
          .hasLineCount(2);
    }
  }

  private static String original(int id, int year, int title) {
    return """
      <record><leader>00000nam#a2200000#a#4500</leader><controlfield tag="001">%d</controlfield>
      <controlfield tag="005">%d0101120000.0</controlfield>
      <datafield tag="245" ind1="0" ind2="#"><subfield code="a">Title %d</subfield></datafield>
      </record>
      """
        .formatted(id, year, title);
  }

  private static String field(String tag, String... subfields) {
    return Stream.of(subfields)
        .map(
            each ->
                "<subfield code='%c'>%s</subfield>".formatted(each.charAt(0), each.substring(1)))
        .collect(
            Collectors.joining(
                "", "<datafield tag='" + tag + "' ind1=' ' ind2=' '>", "</datafield>"));
  }

  private static String merged(Engine engine, long since, String source) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    engine.catalogue().writeMerged(since, source, List.of(source), MARCXML, out);
    return out.toString(StandardCharsets.UTF_8);
  }

  private static void assertRefused(Engine engine, long since, String message) {
    assertThatThrownBy(() -> merged(engine, since, TableFormat.PARQUET))
        .hasMessageStartingWith(message);
  }

  private static Map<String, String> applied(Map<String, String> before, String changes) {
    Map<String, String> after = new TreeMap<>(before);
    for (String record : records(changes)) {
      if (record.startsWith("<record><leader>00000d")) {
        assertThat(after.remove(control(record, "001"))).isNotNull();
      } else {
        after.put(control(record, "001"), record);
      }
    }
    return after;
  }

  private static List<String> records(String file) {
    return file.lines().filter(line -> line.startsWith("<record>")).toList();
  }

  private static String control(String record, String tag) {
    return record.split("tag=\"" + tag + "\">", 2)[1].split("<", 2)[0];
  }

  private static String merged(Engine engine, @Nullable Long since, OutputFormat format)
      throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    engine.catalogue().writeMerged(since, null, List.of(), format, out);
    return out.toString(StandardCharsets.UTF_8);
  }

  private void load(Engine engine, String name, String text) throws IOException {
    engine.load(Files.writeString(folder.resolve(name), text), ReadOptions.DEFAULT.withSource("a"));
  }

  private Engine open() throws IOException {
    return Engine.open(new Engine.Settings(2, EngineResources.LEAST_MEMORY, folder));
  }
}
