package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobSpec;
import org.evenmatch.metadata.batch.DatasetFields;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JobCheckTest {
  /** The sizes of an index file with one entry. */
  private static final int UNCHECKED = 29;

  private static final int CHECKED = 34;

  private static final String FIELDS_3 =
      "title title_main title_part responsibility author names edition scale place publisher date"
          + " extent size series series_number lccn isbn issn publisher_number document_number"
          + " report_number title_original oclc year country language type level carrier";
  private static final String FIELDS_4 =
      FIELDS_3
          + " corporate_author meeting uniform_title work_number translation names_original"
          + " place_original publisher_original oclc_former barcode host_title host_part performers"
          + " description format fingerprint";

  /** A batch as formats 1 to 5 stored it. */
  record Stored(
      @Nullable String source,
      boolean replaces,
      List<Segment> segments,
      List<IndexFile> index,
      long idBytes,
      Map<String, Long> fieldBytes,
      int rows,
      int deletions,
      int displaced) {}

  private final Batch three = older("three", FIELDS_3, UNCHECKED);
  private final Batch four = older("four", FIELDS_4, UNCHECKED);
  private final Batch five = older("five", FIELDS_4, CHECKED);

  @Test
  void anOlderBatchTellsItsReader() {
    assertThat(Stream.of(three, four, five, older("merged", FIELDS_3, CHECKED)))
        .extracting(Batch::marcReader)
        .containsExactly(3, 4, 5, 3);
  }

  @Test
  void namesTheSourcesThatReadAUsedFieldOtherwise() {
    assertThatThrownBy(() -> check("year, oclc, title", three, four, five))
        .hasMessageContainingAll("the sources four, three,", "fields oclc, year as", "--replace")
        .isInstanceOfSatisfying(
            Failure.class, e -> assertThat(e.kind()).isEqualTo(Failure.Kind.BAD_INPUT));
    assertThatThrownBy(() -> check("oclc", three, four, five))
        .hasMessageContaining("the source three,");
    assertThat(check("title, isbn", three, four, five).loadedFields()).hasSize(2);
  }

  @Test
  void aFieldThatAReloadWouldAddIsNoSlip() {
    assertThatThrownBy(() -> check("barcode", three)).hasMessageContaining("the source three,");
    assertThatThrownBy(() -> check("bar_code", three)).hasMessageNotContaining("--replace");
  }

  @Test
  void anOptionalFieldMayBeLackingButNotReadOtherwise() {
    assertThat(check("fingerprint", three, five).loadedFields()).containsExactly("fingerprint");
    assertThatThrownBy(() -> check("fingerprint", three, four, five))
        .hasMessageContaining("the source four,");
  }

  @Test
  void everyFieldOfReleaseFiveStillRunsOnItsData() {

    assertThat(check(FIELDS_4.replace(" ", ", "), five).loadedFields()).hasSize(45);
  }

  @Test
  void tablesAreNotAffected() {
    Batch table = older("table", "title author year carrier oclc fingerprint", UNCHECKED);
    Batch withoutSource = older(null, FIELDS_3, UNCHECKED);
    Batch recent = Wire.decode(Wire.encode(three.withMarcReader(Batch.NO_MARC)), Batch.class);

    assertThat(check("year, oclc", table, withoutSource, recent).loadedFields())
        .isEqualTo(Set.of("year", "oclc"));
  }

  /** The job uses the fields through a derived one, and calls two of them optional. */
  private static JobSpec check(String fields, Batch... batches) {
    return JobCheck.parse(
        "{dataset: d, optional: [year, fingerprint], fields: {all: {from: [%s]}}, blocking: [[all]]}"
            .formatted(fields),
        _ ->
            Wire.decode(
                Wire.encode(DatasetFields.Answer.of(new Snapshot(List.of(batches)))),
                DatasetFields.Answer.class));
  }

  private static Batch older(@Nullable String source, String fields, int indexBytes) {
    Map<String, Long> sizes = new LinkedHashMap<>();
    Stream.of(fields.split(" ")).forEach(field -> sizes.put(field, 1L));
    List<IndexFile> index =
        List.of(new IndexFile(new FileRef("index", indexBytes, List.of()), 1, 0, 0));
    return Wire.decode(
        Wire.encode(new Stored(source, false, List.of(), index, 1, sizes, 1, 0, 0)), Batch.class);
  }
}
