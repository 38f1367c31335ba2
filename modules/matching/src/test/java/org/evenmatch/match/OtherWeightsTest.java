package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.FileAudit;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.ResultFile;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A result's levels hold for any weights, prior and threshold, and give their exact summary. */
class OtherWeightsTest {
  private static final int RECORDS = 900;

  private final MemoryFiles files = new MemoryFiles();

  @TempDir Path scratch;

  /** With 16 fields, there are more outcomes than a manifest counts. */
  @ParameterizedTest
  @ValueSource(ints = {3, 16})
  void aResultGivesWhatAJobWithOtherWeightsStores(int fields) {
    Snapshot snapshot = snapshot(fields);
    String other = job(fields, 2);
    Manifest first = read(run(job(fields, 1), snapshot), job(fields, 1));
    Manifest second = read(run(other, snapshot), other);

    assertThat(first.files().stream().map(files::read).toList())
        .hasSizeGreaterThan(2)
        .containsExactlyElementsOf(second.files().stream().map(files::read).toList());
    assertThat(first)
        .usingRecursiveComparison()
        .ignoringFields("scores")
        .ignoringFieldsOfTypes(FileRef.class)
        .isEqualTo(second);
    assertThat(first.outcomes() == null).isEqualTo(fields == 16);

    List<MaskedFile> parts = first.sources();
    FileAudit.Answer counted = new FileAudit(other, parts, new int[parts.size()], 0).run(files);

    assertThat(counted.maxScores())
        .isEqualTo(second.scores().maxScores())
        .isNotEqualTo(first.scores().maxScores());
    assertThat(counted.histogram())
        .isEqualTo(second.histogram(new Outcomes(JobFile.parse(other).model())).encode());
  }

  /** Whole weights make factored pages, whose headers count by score. */
  @Test
  void theLevelsOfFactoredPagesAddUpUnderOtherWeights() {
    Snapshot snapshot = snapshot(16);
    String whole = job(16, 1).replaceAll("[.][0-9]+(E-[0-9]+)?", "");
    String other = job(16, 2);
    Outcomes outcomes = new Outcomes(JobFile.parse(other).model());
    Histogram added = new Histogram(outcomes);
    boolean anyFactored = false;
    for (MaskedFile part : read(run(whole, snapshot), whole).sources()) {
      for (ResultFile.Section section : ResultFile.read(files, part).sections()) {
        for (ResultFile.Page page : section.pages()) {
          anyFactored |= LongStream.of(page.codes().outcomes()).anyMatch(Outcomes::isScoreCode);
          CodePage.Levels levels = page.codes().levels();
          boolean[] pairs = page.select(_ -> true);
          if (pairs != null) {
            page.codes().scan(pairs, (place, index) -> added.add(levels.outcome(place, index), 1));
          }
        }
      }
    }

    assertThat(anyFactored).isTrue();
    assertThat(added.encode())
        .isEqualTo(read(run(other, snapshot), other).histogram(outcomes).encode());
  }

  @Test
  void aManifestIsNeverReadWithOtherWeights() {
    FileRef manifest = run(job(1, 1), snapshot(1));

    assertThat(read(manifest, job(1, 1).replace("threshold: 1", "threshold: 5")).parts())
        .isNotEmpty();
    for (String other : List.of(job(1, 2), job(1, 1).replace("prior: -1", "prior: 3"))) {
      assertThatThrownBy(() -> read(manifest, other)).hasMessageContaining("other weights");
    }
  }

  private static String job(int fields, int seed) {
    Random random = new Random(seed);
    return "{dataset: d, blocking: [[key]], prior: -%d, threshold: %d, compare: [%s]}"
        .formatted(
            seed,
            seed,
            IntStream.range(0, fields)
                .mapToObj(
                    field ->
                        "{field: f%d, levels: [{exact: true, weight: %s}], else: %s}"
                            .formatted(field, random.nextDouble(-9, 9), random.nextDouble(-9, 9)))
                .collect(Collectors.joining(", ")));
  }

  /** One large block and many small ones. */
  private Snapshot snapshot(int fields) {
    Random random = new Random(0);
    Map<String, Column> columns = new HashMap<>();
    columns.put("key", column(IntStream.range(0, RECORDS).map(i -> i < 700 ? 1 : i / 4)));
    for (int field = 0; field < fields; field++) {
      columns.put("f" + field, column(random.ints(RECORDS, -1, 3)));
    }
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      writer.accept(new RecordChunk(column(IntStream.range(0, RECORDS)), columns, new BitSet()));
      return new Snapshot(List.of(writer.finish(null, false)));
    }
  }

  /** A negative number is a missing value. */
  private static Column column(IntStream values) {
    return Column.of(
        values.mapToObj(value -> value < 0 ? List.<String>of() : List.of("v" + value)).toList());
  }

  private FileRef run(String job, Snapshot snapshot) {
    Object result = new LocalFlows(3, files).run(new MatchFlow(job, snapshot)).commit().result();
    return ((MatchResult) result).manifest();
  }

  private Manifest read(FileRef manifest, String job) {
    return Manifest.read(files, manifest, JobFile.parse(job));
  }
}
