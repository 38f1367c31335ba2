package org.evenmatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SweeperTest {
  private static final long MIB = 1 << 20;

  private boolean idle;
  private long old;
  private int collections;

  @Test
  void collectsOnlyBetweenRunsAndOnlyWhenItPays() {
    Sweeper sweeper =
        new Sweeper(
            () -> idle,
            () -> old,
            () -> {
              collections++;
              old = 300 * MIB;
            });
    old = 900 * MIB;
    sweeper.glance();
    sweeper.glance();
    idle = true;
    sweeper.glance();
    assertThat(collections).isZero();
    sweeper.glance();
    assertThat(collections).isOne();

    old += 200 * MIB;
    sweeper.glance();
    assertThat(collections).isOne();
    old += 200 * MIB;
    sweeper.glance();
    assertThat(collections).isEqualTo(2);
  }
}
