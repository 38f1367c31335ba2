package org.evenmatch.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.KnownIssue;
import org.junit.jupiter.api.Test;

/** What a batch from before 0.6.0 tells of its reader. */
class OlderReadersTest {
  @Test
  @KnownIssue(
      value = "an older batch that was merged from two MARC readers counts as the newer one's",
      failsAt = "reader")
  void aMergeOfTwoReadersCountsAsTheOlder() {
    // Such a merge lists the fields of both.
    assertThat(
            OlderBatches.marcReader(
                "s",
                Stream.concat(
                        OlderBatches.MARC_FIELDS.stream(), OlderBatches.LATER_MARC_FIELDS.stream())
                    .toList(),
                List.of()))
        .as("reader")
        .isEqualTo(3);
  }
}
