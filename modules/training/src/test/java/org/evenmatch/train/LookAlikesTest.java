package org.evenmatch.train;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.evenmatch.job.JobFile;
import org.evenmatch.job.Presets;
import org.junit.jupiter.api.Test;

class LookAlikesTest {
  private static final String PRESET = Presets.jobFile("marc21", "d");

  @Test
  void numbersThatMergeNoFurtherLookAlikesPass() {
    assertThatCode(() -> check(PRESET, withPrior(PRESET, -1000))).doesNotThrowAnyException();
    String lax = withPrior(PRESET, 0);
    assertThatCode(() -> check(lax, lax)).doesNotThrowAnyException();
  }

  @Test
  void aNewMatchIsRefusedAlsoInAnEditedPreset() {
    String edited =
        PRESET + "  - {field: own, levels: [{exact: true, rarer_than: 10, weight: 1}]}\n";
    assertThatThrownBy(() -> check(edited, withPrior(edited, 0)))
        .hasMessageContainingAll("would merge look-alikes", "such as");
  }

  @Test
  void aVetoMustStillHoldThroughAThirdRecord() {
    assertThatThrownBy(() -> check(PRESET, PRESET.replace("apart_below: -60", "apart_below: -999")))
        .hasMessageContaining("would merge look-alikes");
  }

  @Test
  void anotherJobIsNotHeldToThePresetsCases() {
    String job =
        """
        dataset: d
        blocking: [[title]]
        prior: -9
        compare: [{field: title, levels: [{exact: true, weight: 1}]}]
        """;
    assertThatCode(() -> check(job, withPrior(job, 0))).doesNotThrowAnyException();
  }

  private static String withPrior(String job, int prior) {
    return job.replaceFirst("(?m)^prior: .*", "prior: " + prior);
  }

  private static void check(String written, String trained) {
    LookAlikes.requireApart(JobFile.parse(written), JobFile.parse(trained));
  }
}
