package org.evenmatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleGcTest {
  private static final long MIB = 1 << 20;

  private boolean idle;
  private long requests;
  private long old;
  private int collections;

  @Test
  void collectsOnlyBetweenRunsAndOnlyWhenItPays() {
    IdleGc idleGc =
        new IdleGc(
            () -> idle,
            () -> requests,
            () -> old,
            () -> {
              collections++;
              old = 300 * MIB;
            });
    old = 900 * MIB;
    idleGc.glance();
    idleGc.glance();
    idle = true;
    idleGc.glance();
    assertThat(collections).isZero();
    idleGc.glance();
    assertThat(collections).isOne();

    old += 200 * MIB;
    idleGc.glance();
    assertThat(collections).isOne();
    old += 200 * MIB;
    idleGc.glance();
    assertThat(collections).isEqualTo(2);
  }

  @Test
  void waitsWhileTheNodeServesManyRequests() {
    IdleGc idleGc = new IdleGc(() -> true, () -> requests, () -> 900 * MIB, () -> collections++);
    for (int glance = 0; glance < 5; glance++) {
      requests += 1000;
      idleGc.glance();
    }
    assertThat(collections).isZero();

    for (int glance = 0; glance < 2; glance++) {
      requests += 3;
      idleGc.glance();
    }
    assertThat(collections).isOne();
  }
}
