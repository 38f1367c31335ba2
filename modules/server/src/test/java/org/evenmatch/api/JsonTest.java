package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.evenmatch.base.Json;
import org.evenmatch.match.AnalysisReport;
import org.evenmatch.service.Preview;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void aPreviewIsFlatAndListsItsLargestBlocksOnce() {
    AnalysisReport found =
        new AnalysisReport(
            7,
            0,
            0,
            9,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            new AnalysisReport.Keyless(0, List.of(), null),
            null,
            List.of(),
            null,
            null);

    assertThat(
            new String(
                Json.encode(new Preview(found, List.of(), List.of(), null)),
                StandardCharsets.UTF_8))
        .startsWith("{\"records\":7,")
        .contains("\"pairs_at_most\":9")
        .doesNotContain("marc")
        .containsOnlyOnce("largest");
  }
}
