package org.evenmatch.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GranularityTest {
  @Test
  void onlyAShortJobInASmallClusterGetsShortTasks() {
    long night = 667_000_000_000L;

    assertThat(Granularity.of(night / 100, 10).taskNanos()).isLessThan(5e8);
    assertThat(Granularity.of(night, 5).taskNanos()).isEqualTo(1e9);
    assertThat(Granularity.of(night, 1000).taskNanos()).isEqualTo(6e8);
  }
}
