package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.task.StageProgress;
import org.junit.jupiter.api.Test;

class ReportTest {
  @Test
  void progressLeavesOutTheAnalysisOncePairsAreScored() {
    StageProgress gather = new StageProgress("gather", 9, 9, 0, 0, 2500, 2500);
    StageProgress tiles = new StageProgress("tiles", 22, 100, 220, 1000, 22, 100);
    assertThat(Report.shareDone(List.of(gather, tiles))).isEqualTo(0.22);
  }

  @Test
  void progressNeverRunsAheadOfThePairs() {
    StageProgress light = new StageProgress("light", 9, 9, 20, 20, 2500, 2500);
    StageProgress tiles = new StageProgress("tiles", 20, 98, 200, 980, 20, 98);
    assertThat(Report.shareDone(List.of(tiles, light))).isEqualTo(0.22);
  }
}
