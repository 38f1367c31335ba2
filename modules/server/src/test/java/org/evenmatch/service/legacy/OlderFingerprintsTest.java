package org.evenmatch.service.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.reference.SwapOnce;
import org.evenmatch.service.RequestFingerprint;
import org.junit.jupiter.api.Test;

/** The numbers are those that release 0.7.0 stores. */
class OlderFingerprintsTest {
  private static final byte[] JOB = "dataset: d".getBytes(StandardCharsets.UTF_8);
  private static final long LATER_JOB = -458354675543070593L;
  private static final long FULL_JOB = -458354675543070592L;

  @Test
  void aRequestWithoutOptionsKeepsItsNumber() {
    assertThat(RequestFingerprint.PLAIN.with(JOB)).isEqualTo(LATER_JOB);
  }

  @Test
  void aFullJobIsRepeatedOnlyByAFullJob() {
    assertThat(OlderFingerprints.isOfFullJob(FULL_JOB, asking("full"), JOB)).isTrue();
    assertThat(OlderFingerprints.isOfFullJob(LATER_JOB, asking("full"), JOB)).isFalse();
    assertThat(OlderFingerprints.isOfFullJob(FULL_JOB, asking(), JOB)).isFalse();
    assertThat(OlderFingerprints.isOfFullJob(FULL_JOB, asking("full", "new"), JOB)).isFalse();
  }

  @Test
  void aChangeOfTheCatalogueIsRepeatedOnlyWithTheOptionsOfItsTime() {
    SwapOnce.Receipt stored = new SwapOnce.Receipt("revert 2", Wire.compress(Map.of()));

    assertThat(OlderFingerprints.isOfCatalogueChange(stored, asking("publication"), "revert 2"))
        .isTrue();
    assertThat(OlderFingerprints.isOfCatalogueChange(stored, asking(), "revert")).isFalse();
    assertThat(
            OlderFingerprints.isOfCatalogueChange(stored, asking("publication", "new"), "revert 2"))
        .isFalse();
  }

  private static RequestFingerprint asking(String... names) {
    TreeMap<String, List<String>> options = new TreeMap<>();
    for (String name : names) {
      options.put(name, List.of("true"));
    }
    return new RequestFingerprint(options);
  }
}
