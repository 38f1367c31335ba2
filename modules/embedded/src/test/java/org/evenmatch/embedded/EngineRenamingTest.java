package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.OutputFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EngineRenamingTest {
  private static final String JOB =
      """
      dataset: d
      blocking: [[title]]
      threshold: 1
      compare: [{field: title, levels: [{exact: true, weight: 5}]}]
      """;

  private static final ReadOptions OPTIONS = ReadOptions.DEFAULT.withSource("a");

  @TempDir private Path folder;
  private Engine engine;

  @BeforeEach
  void publishFourRecords() throws IOException {
    engine = Engine.open(new Engine.Settings(2, 256 << 20, folder));
    engine.load(file("id,title\n1,emma\n2,emma\n3,dune\n4,ulysses\n"), OPTIONS);
    engine.apart("a:1", "a:2", "ann", null);
    engine.catalogue().publish(engine.run(JOB));
  }

  @AfterEach
  void close() throws IOException {
    engine.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "old_id,new_id\n1,3\n3,1\n4,5\n9,1\n2,2\n4,5\n",
        "\uFEFFNew ID;Note;Old ID\r\n3;;1\r\n\r\n1;x;3\r\n5;;4"
      })
  void recordsKeepTheirIdsAndOverridesWhetherTheLoadBringsThemOrNot(String table)
      throws IOException {
    List<String> before = ids("a:1", "a:2", "a:3", "a:4");
    assertThat(engine.load(file("id,title\n3,emma\n4,kim\n"), OPTIONS, file(table)).records())
        .isEqualTo(2);
    long number = engine.catalogue().publish(engine.run(JOB));
    assertThat(ids("a:3", "a:2", "a:1", "a:5"))
        .isEqualTo(before)
        .doesNotContainAnyElementsOf(ids("a:4"));
    assertThat(engine.catalogue().changeCounts(number))
        .isEqualTo(Map.of("a", new ChangeCounts(1, 0, 3, 0)));
    assertThat(records())
        .containsExactlyInAnyOrder("a:3,emma", "a:2,emma", "a:1,dune", "a:5,ulysses", "a:4,kim");
    assertThat(engine.overrides())
        .singleElement()
        .satisfies(each -> assertThat(each.ids()).containsExactly("a:3", "a:2"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "old_id,new_id/1,7/2,7|would become a:7",
        "old_id,new_id/1,2|a:2, which another record has",
        "old_id,new_id/1,7/1,8|a:1 would become both",
        "old_id,new_id/1,|line 2",
        "old_id,new_id/1,9.9123E+15|a spreadsheet",
        "old_id,new_id/1, 7|spaces",
        "old_id,new_id/1,7,8|3 values",
        "1,7|header",
        "/|is empty",
        "old_id,new_id/3,gone|both sides",
        "old_id,new_id/1,gone|stand against"
      })
  void aBadTableChangesNothing(String table, String cause) throws IOException {
    for (String id : List.of("a:2", "a:3")) {
      engine.addOverride(
          Decision.of(id, "a:gone", Decision.Note.of(Decision.Kind.TOGETHER, 0, null, null)));
    }
    List<String> records = records();
    List<Decision> overrides = engine.overrides();
    assertThatThrownBy(
            () -> engine.load(file("id,title\n9,kim\n"), OPTIONS, file(table.replace('/', '\n'))))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.BAD_INPUT))
        .hasMessageContaining(cause);
    assertThat(records()).isEqualTo(records);
    assertThat(engine.overrides()).isEqualTo(overrides);
  }

  @Test
  void aTableOfManySegmentsShiftsEveryId() throws IOException {
    int size = 70_000;
    engine.load(file("id,title\n" + lines(size, i -> "n" + i + ",t" + i)), OPTIONS);
    engine.load(
        file("id,title\nn7,new\n"),
        OPTIONS,
        file("old_id,new_id\n" + lines(size, i -> "n" + i + ",n" + (i + 1))));
    assertThat(records().stream().filter(row -> row.startsWith("a:n")).sorted())
        .isEqualTo(
            lines(size, i -> "a:n" + (i + 1) + (i == 6 ? ",new" : ",t" + i))
                .lines()
                .sorted()
                .toList());
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
  }

  private List<String> records() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    engine.writeRecords(null, OutputFormat.named("csv"), out);
    return out.toString(StandardCharsets.UTF_8).lines().skip(1).toList();
  }

  private List<String> ids(String... records) {
    return Stream.of(records)
        .map(id -> engine.catalogue().entityOf(id).orElseThrow().id())
        .toList();
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "table", ".csv"), text);
  }
}
