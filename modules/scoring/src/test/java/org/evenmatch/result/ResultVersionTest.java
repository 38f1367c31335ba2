package org.evenmatch.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.result.legacy.OlderManifest;
import org.evenmatch.score.Outcomes;
import org.junit.jupiter.api.Test;

/** Stored outcomes are bare numbers, so their meaning must not change within a version. */
class ResultVersionTest {
  private final MemoryFiles files = new MemoryFiles();

  @Test
  void theNumberingIsThatOfVersionOne() {
    Comparison.Level exact = new Comparison.Level(new Condition.Exact(), 1);
    Comparison.Level near = new Comparison.Level(new Condition.Levenshtein(1), 2);
    Comparison first = new Comparison("a", List.of(exact, near), 3);
    Comparison second =
        new Comparison("b", List.of(new Comparison.Level(new Condition.Exact(), 10)), 20);
    Outcomes outcomes = new Outcomes(new ScoreModel(0, List.of(first, second)));

    assertThat(Outcomes.VERSION).isEqualTo(1);
    assertThat(LongStream.range(0, 12).mapToInt(outcome -> (int) outcomes.score(outcome)))
        .as("another numbering needs another Outcomes.VERSION")
        .containsExactly(11, 12, 13, 10, 21, 22, 23, 20, 1, 2, 3, 0);
  }

  @Test
  void anOlderManifestHasTheRevisionsOfItsRelease() {
    assertThat(older(7, job("year", "within: 1")).revisions().byName())
        .isEqualTo(Map.of("fields", 1, "keys", 1, "year", 1, "within", 1));
    assertThat(older(2, job("year, fold", "exact: true")).revisions().byName())
        .isEqualTo(Map.of("fields", 1, "keys", 1, "year", 0, "fold", 1, "exact", 1));
  }

  @Test
  void aChangedMeasureLeavesAnOlderResultItsKeys() {
    JobSpec job = job("prefix: 4", "within: 1");

    assertThat(older(7, job).reproducible(job)).isFalse();
    assertThat(older(7, job).reproducible(job.keysOnly())).isTrue();
  }

  /** Stored manifests would be refused if it changed. */
  @Test
  void theHashOfWeightsIsFixed() {
    assertThat(new Outcomes(job("fold", "exact: true").model()).weightsHash())
        .isEqualTo(-2047548100623041193L);
  }

  private Manifest older(int version, JobSpec job) {
    return Manifest.read(files, OlderManifests.saveEmpty(version, files), job);
  }

  private static JobSpec job(String normalizers, String condition) {
    return JobFile.parse(
        "{dataset: d, fields: {k: {from: v, normalize: [%s]}}, blocking: [[k]], compare: [{field: k, levels: [{%s, weight: 2}]}]}"
            .formatted(normalizers, condition));
  }

  @Test
  void anotherVersionIsRefused() {
    FileRef manifest = files.save(new byte[] {Manifest.VERSION + 1}, 1);
    FileRef older = OlderManifests.saveEmpty(OlderManifest.NEWEST + 1, files);
    FileRef part = files.sink("job").save(new byte[] {ResultFile.VERSION + 1}, 1);

    assertThatThrownBy(() -> Manifest.read(files, manifest, job("fold", "exact: true")))
        .hasMessageContaining("version");
    assertThatThrownBy(() -> Manifest.read(files, older, job("fold", "exact: true")))
        .hasMessageContaining("version");
    assertThatThrownBy(() -> ResultFile.read(files, MaskedFile.whole(part, 0)))
        .hasMessageContaining("version");
  }
}
