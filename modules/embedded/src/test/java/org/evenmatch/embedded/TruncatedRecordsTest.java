package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.job.Presets;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TruncatedRecordsTest {
  private static final String JOB =
      "{dataset: d, oversized: truncate, fields: {j: {join: [a, a]}}, blocking: [[j]]}";

  @TempDir private Path folder;

  @Test
  void eachJobCountsThem() throws IOException {
    try (Engine engine =
        Engine.open(new Engine.Settings(2, EngineResources.LEAST_MEMORY, folder))) {
      load(
          engine,
          IntStream.range(0, 500).mapToObj(id -> row(id, id)).collect(Collectors.joining()));
      load(engine, row(1, IntStream.range(0, 40).boxed().toList()));
      assertThat(engine.run(JOB).report().warnings())
          .singleElement()
          .asString()
          .contains("of 1 record,");
      load(engine, row(2, '"' + "é".repeat(60_000) + '"'));
      assertThat(engine.run(JOB).report().warnings())
          .singleElement()
          .asString()
          .contains("of 2 records,");
      load(engine, row(1, 1) + row(2, 2));
      assertThat(engine.run(JOB).report().warnings()).isEmpty();
    }
  }

  @Test
  void theStumpOfAListsElementIsNoKey() throws IOException {
    // Byte 100,000 is the first of 22222.
    String numbers = row(1, IntStream.range(1, 25_000).boxed().toList());

    assertThat(pairs("blocking: [[a]]", numbers + row(2, 2))).isOne();
    String measured = ", compare: [{field: a, levels: [{levenshtein: 1, weight: 1}]}]";
    assertThat(pairs("blocking: [[a]]" + measured, numbers + row(2, 2))).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"isbn", "issn", "barcode", "lccn", "oclc", "oclc_former"})
  void thePresetReadsAListOfIdentifiersWhole(String field) {
    JobSpec preset = JobFile.parse(Presets.jobFile("marc21", "d"));
    ColumnBuilder values = new ColumnBuilder();
    IntStream.range(0, 20_000).forEach(number -> values.add("9780001%06d".formatted(number)));
    values.endRow();
    ColumnBuilder ids = new ColumnBuilder();
    ids.add("set");
    ids.endRow();

    PreparedChunk chunk =
        new Preparer(preset)
            .prepare(new RecordChunk(ids.build(), Map.of(field, values.build()), new BitSet()));

    assertThat(chunk.truncatedRows()).isZero();
  }

  @Test
  void aListThatIsMeasuredGivesAllItsKeys() throws IOException {
    String numbers = row(1, IntStream.range(1, 25_000).boxed().toList());
    String rules = "blocking: [[a]], compare: [{field: a, levels: [{levenshtein: 1, weight: 1}]}]";
    assertThat(pairs(rules, numbers + row(2, 24_999))).as("pairs").isOne();
  }

  @Test
  void lateKeysLeaveTheComparedValuesAsTheyAre() throws IOException {
    List<String> values = new ArrayList<>(List.of('"' + "x".repeat(99_999) + '"'));
    IntStream.range(0, 5).forEach(number -> values.add("\"late" + number + '"'));
    String rows =
        row(1, values)
            + IntStream.range(0, 5)
                .mapToObj(number -> row(2 + number, "\"late" + number + '"'))
                .collect(Collectors.joining());
    try (Engine engine =
        Engine.open(new Engine.Settings(2, EngineResources.LEAST_MEMORY, folder))) {
      load(engine, rows);
      JobResult result =
          engine.run(
              "{dataset: d, oversized: truncate, fields: {k: {from: a, normalize: [{prefix: 5}]}}, blocking: [[k]],"
                  + " compare: [{field: a, levels: [{first_words: true, weight: 9}, {jaro_winkler: 0.1, weight: 1}], else: -1}]}");
      assertThat(result.report().pairs()).isEqualTo(5);
      assertThat(result.countPairs(0)).isZero();
    }
  }

  @Test
  void theLastOfALongListIsAKey() throws IOException {
    String numbers = row(1, IntStream.range(1, 25_000).boxed().toList());
    assertThat(pairs("blocking: [[a]]", numbers + row(2, 24_999))).isOne();
  }

  @Test
  void norIsThatOfAJoinedValue() throws IOException {
    // 32 joined values take all of 1 MiB but one byte, so that "kk" would be cut to "k".
    List<String> values = new ArrayList<>(List.of("\"1\""));
    IntStream.range(10, 41).forEach(number -> values.add("\"" + number + "\""));
    values.add("\"kk\"");
    String wide = row(1, values + ",\"b\":\"" + "b".repeat((1 << 15) - 2) + '"');
    String rules =
        "fields: {j: {join: [a, b], normalize: [fold]}, k: {from: [j, c]}}, blocking: [[k]]";

    assertThat(pairs(rules, wide + row(2, "0,\"c\":\"k\""))).isZero();
  }

  private long pairs(String rules, String rows) throws IOException {
    try (Engine engine =
        Engine.open(new Engine.Settings(2, EngineResources.LEAST_MEMORY, folder))) {
      load(engine, rows);
      return engine.run("{dataset: d, oversized: truncate, " + rules + "}").report().pairs();
    }
  }

  private static String row(int id, Object value) {
    return "{\"id\":" + id + ",\"a\":" + value + "}\n";
  }

  private void load(Engine engine, String rows) throws IOException {
    engine.load(Files.writeString(folder.resolve("a.jsonl"), rows), ReadOptions.DEFAULT);
  }
}
