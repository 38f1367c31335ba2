package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Json;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.runtime.LocalFlows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class WarningsTest {
  private static final String DATED =
      """
      {dataset: d, fields: {day: {from: born, normalize: [{date: [dd/MM/yyyy]}]}},
       blocking: [[born]], compare: [{field: day, levels: [{exact: true, weight: 1}]}]}""";

  private final MemoryFiles files = new MemoryFiles();
  @TempDir Path scratch;

  @Test
  void aDeadRuleAndASourceWithoutKeysAreNamed() {
    Snapshot snapshot = new Snapshot(List.of(batch("crm", "surname"), batch("shop", "last_name")));
    String yaml = "{dataset: d, blocking: [[surname], [surname, last_name]], compare: []}";
    JobSpec job = JobFile.parse(yaml);
    MatchResult result =
        (MatchResult) new LocalFlows(2, files).run(new MatchFlow(yaml, snapshot)).commit().result();

    assertThat(result.findings().rules())
        .containsExactly(new AnalysisReport.Rule(1, 2), new AnalysisReport.Rule(2, 0));
    assertThat(Warnings.of(job, result.findings()))
        .satisfiesExactly(
            rule -> assertThat(rule).contains("rule 2 [surname, last_name]"),
            source -> assertThat(source).contains("source 'shop'").doesNotContain("crm"));
  }

  @Test
  void theSourcesThatLackAnOptionalMarcFieldAreNamed() {
    Snapshot snapshot =
        new Snapshot(
            List.of(
                batch("old", "title").withMarcReader(3),
                batch("new", "title").withMarcReader(4),
                batch("table", "title")));
    String yaml =
        "{dataset: d, optional: [barcode, format], blocking: [[title], {optional: [barcode]}]}";
    Object result = new LocalFlows(2, files).run(new MatchFlow(yaml, snapshot)).commit().result();

    assertThat(
            Warnings.of(
                JobFile.parse(yaml),
                Wire.decode(Wire.encode(result), MatchResult.class).findings()))
        .singleElement()
        .asString()
        .contains("the source old without the MARC field barcode.");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "[surname], {optional: [a]}, [b] | 3",
        "{optional: [surname]}, {optional: [a]} |",
        "{optional: [a]}, {optional: [b]} | 12"
      })
  void anOptionalRuleIsNamedOnlyIfNoRuleGivesAKey(String rules, String named) {
    String yaml = "{dataset: d, blocking: [%s]}".formatted(rules);
    Snapshot snapshot = new Snapshot(List.of(batch("crm", "surname")));
    MatchResult result =
        (MatchResult) new LocalFlows(2, files).run(new MatchFlow(yaml, snapshot)).commit().result();
    assertThat(Warnings.of(JobFile.parse(yaml), result.findings()))
        .map(warning -> warning.split(" ", -1)[2])
        .containsExactly(named == null ? new String[0] : named.split("", 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "jaro_winkler: 0.8 | jaro_winkler: 0.9 | true",
        "jaro_winkler: 0.9 | jaro_winkler: 0.8 | false",
        "levenshtein: 2 | exact: true | true",
        "exact: true | levenshtein: 1 | false",
        "exact: true | levenshtein: 0 | true",
        "within: 2 | within: 1.5 | true",
        "within: 0 | exact: true | false",
        "token_overlap: 0.5 | token_jaccard: 0.6 | true",
        "token_jaccard: 0.5 | token_overlap: 0.6 | false",
        "levenshtein: 2 | field: b, exact: true | false"
      })
  void aLevelThatAnEarlierOneHidesIsNamed(String first, String second, boolean hidden) {
    JobSpec job =
        JobFile.parse(
            "{dataset: d, blocking: [[a]], compare: [{field: a, levels: [{%s, weight: 2}, {%s, weight: 1}]}]}"
                .formatted(first, second));
    assertThat(Warnings.of(job, AnalysisReport.NONE))
        .hasSize(hidden ? 1 : 0)
        .allMatch(warning -> warning.startsWith("Level 2 of 'a' never counts"));
  }

  @Test
  void aDateThatFitsNoRecordIsNamed() {
    assertThat(warningsOfDates("1950-03-09", "1951-03-09"))
        .singleElement()
        .asString()
        .contains("'day'", "dd/MM/yyyy");
    assertThat(warningsOfDates("09/03/1950", "09/03/1951")).isEmpty();
  }

  @Test
  void aDateThatFitsOnlySomeRecordsIsNamed() {
    assertThat(warningsOfDates("09/03/1950", "1951-03-09"))
        .singleElement()
        .asString()
        .startsWith("In 2 of 4 records, a date in 'day'");
  }

  @Test
  void aDateThatAnotherStepReadsIsNotNamed() {
    String yaml =
        """
        {dataset: d, blocking: [[day]], fields: {day: {from: [x, y]},
         x: {from: born, normalize: [{date: dd/MM/yyyy}]},
         y: {from: born, normalize: [{date: yyyy-MM-dd}]}}}""";
    Snapshot snapshot = new Snapshot(List.of(batch("a", "born", "1950-03-09")));
    Object result = new LocalFlows(2, files).run(new MatchFlow(yaml, snapshot)).commit().result();
    assertThat(Warnings.of(JobFile.parse(yaml), ((MatchResult) result).findings())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterJobCountsTheUnfitDatesOfUnchangedRecordsToo(boolean olderRelease) {
    LocalFlows flows = new LocalFlows(2, files);
    Batch first = batch("a", "born", "1950-03-09");
    Snapshot before = new Snapshot(List.of(first));
    Snapshot after = new Snapshot(List.of(first, batch("b", "born", "1951-03-09")));
    JsonMapper mapper = Json.builder().build();
    JsonNode stored = mapper.valueToTree(flows.run(new MatchFlow(DATED, before)).commit().result());
    if (olderRelease) {
      stored.withObject("findings").remove("undated");
      stored.asObject().remove("inputs");
    }
    var parent =
        new IncrementalFlow.Parent(
            "job", DATED, mapper.treeToValue(stored, MatchResult.class), before);

    var later =
        new IncrementalFlow(
            new MatchFlow(DATED, after), parent, new IncrementalFlow.Limits(9, 9, 9));

    assertThat(((MatchResult) flows.run(later).commit().result()).findings().undated())
        .isEqualTo(4);
  }

  private List<String> warningsOfDates(String one, String other) {
    Snapshot snapshot = new Snapshot(List.of(batch("a", "born", one), batch("b", "born", other)));
    Object result = new LocalFlows(2, files).run(new MatchFlow(DATED, snapshot)).commit().result();
    return Warnings.of(JobFile.parse(DATED), ((MatchResult) result).findings());
  }

  private Batch batch(String source, String field) {
    return batch(source, field, "Smith");
  }

  private Batch batch(String source, String field, String value) {
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      writer.accept(
          new RecordChunk(
              Column.of(List.of(List.of(source + ":1"), List.of(source + ":2"))),
              Map.of(field, Column.of(List.of(List.of(value), List.of(value)))),
              new BitSet()));
      return writer.finish(source, false);
    }
  }
}
