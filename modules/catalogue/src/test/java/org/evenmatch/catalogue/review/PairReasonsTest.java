package org.evenmatch.catalogue.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.job.Presets;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairReasonsTest {
  private static final JobSpec PRESET = JobFile.parse(Presets.jobFile(Presets.MARC21, "d"));

  @ParameterizedTest
  @CsvSource({
    "carrier, online",
    "format, microfilm",
    "edition, 3rd ed.",
    "year, 1950",
    "extent, 3 v.",
    "title, Winter moths"
  })
  void namesTheOneFieldThatDiffersWhateverIsDerivedFromIt(String field, String value) {
    PairReasons.Judged judged =
        PairReasons.of(
            PRESET, LinkedSources.NONE, book("a:1", Map.of()), book("b:1", Map.of(field, value)));
    assertThat(against(judged)).containsOnly(field);
    assertThat(
            judged.prior()
                + judged.reasons().stream().mapToDouble(PairReasons.Reason::weight).sum())
        .isEqualTo(judged.score());
  }

  @ParameterizedTest
  @CsvSource({"Tide tables for the outer islands", "Tide tables for the outer islnds"})
  void namesNoFieldThatBothRecordsLack(String title) {
    RecordChunk book = book("a:1", Map.of());

    assertThat(
            PairReasons.of(PRESET, LinkedSources.NONE, book, book("b:1", Map.of("title", title)))
                .reasons())
        .flatMap(PairReasons.Reason::fields)
        .isSubsetOf(book.fields().keySet());
  }

  @Test
  void leavesOutADifferenceThatCostsNothing() {
    RecordChunk online = book("b:1", Map.of("carrier", "online", "description", "partial"));
    assertThat(against(PairReasons.of(PRESET, LinkedSources.NONE, book("a:1", Map.of()), online)))
        .containsOnly("carrier");
  }

  @Test
  void tellsWhetherTheJobComparedTheRecords() {
    RecordChunk book = book("a:1", Map.of());
    assertThat(PairReasons.of(PRESET, LinkedSources.NONE, book, book("b:1", Map.of())).compared())
        .isTrue();
    assertThat(
            PairReasons.of(
                    PRESET,
                    LinkedSources.NONE,
                    book,
                    book("b:1", Map.of("title", "Moths", "year", "1950")))
                .compared())
        .isFalse();
  }

  private static List<String> against(PairReasons.Judged judged) {
    // Two full records lose 2 even for the same title.
    return judged.reasons().stream()
        .filter(reason -> reason.weight() < -2)
        .flatMap(reason -> reason.fields().stream())
        .toList();
  }

  static RecordChunk book(String id, Map<String, String> changes) {
    Map<String, String> values =
        new HashMap<>(
            Map.of(
                "title",
                "Tide tables for the outer islands",
                "year",
                "1998",
                "extent",
                "120 p.",
                "edition",
                "2nd ed.",
                "carrier",
                "microform",
                "format",
                "microfiche",
                "description",
                "full"));
    values.putAll(changes);
    Map<String, Column> fields = new HashMap<>();
    values.forEach((name, value) -> fields.put(name, Column.of(List.of(List.of(value)))));
    return new RecordChunk(Column.of(List.of(List.of(id))), fields, new BitSet());
  }
}
