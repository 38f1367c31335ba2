package org.evenmatch.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GranularityTest {
  @Test
  void onlyAShortJobInASmallClusterGetsShortTasks() {
    long night = 667_000_000_000L;

    assertThat(Granularity.of(night / 100, new int[0], 10, 1 << 28).taskNanos()).isLessThan(5e8);
    assertThat(Granularity.of(night, new int[0], 5, 1 << 28).taskNanos()).isEqualTo(1e9);
    assertThat(Granularity.of(night, new int[0], 1000, 1 << 28).taskNanos()).isEqualTo(6e8);
  }
}
