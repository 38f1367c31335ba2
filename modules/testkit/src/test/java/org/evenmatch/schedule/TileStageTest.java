package org.evenmatch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The planner and the scheduler together. */
class TileStageTest {
  @Test
  void aThousandEqualWorkersKeepTheirOwnTiles() {
    assertThat(new TileStage(1000, TileStage.Machines.EQUAL, 1).play().moved()).isLessThan(0.02);
  }

  @Test
  void aThousandWorkersEndTogetherThoughSomeStall() {
    for (int seed = 0; seed < 3; seed++) {
      TileStage.Outcome outcome = new TileStage(1000, TileStage.Machines.STALLING, seed).play();
      assertThat(outcome.overIdeal()).isLessThan(1.4);
      assertThat(outcome.maxOverMean()).isLessThan(1.25);
    }
  }
}
