package org.evenmatch.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SpeedsTest {
  @Test
  void workersThatFetchedTheirInputAreComparedWithEachOther() {
    double[] speeds = {10, 10, 10, 10, 5, 6, 6, 3};

    assertThat(Speeds.ratios(speeds, worker -> worker < 5))
        .containsExactly(1, 1, 1, 1, 0.5, 1, 1, 0.5);
  }

  @Test
  void oneOfItsKindIsComparedWithAll() {
    assertThat(Speeds.ratios(new double[] {10, 10, 10, 5}, worker -> worker < 3))
        .containsExactly(1, 1, 1, 0.5);
  }
}
