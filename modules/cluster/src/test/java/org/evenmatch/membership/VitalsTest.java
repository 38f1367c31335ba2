package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class VitalsTest {
  private long millis;
  private long diskBytes;
  private final Vitals vitals = new Vitals(() -> millis * 1_000_000, () -> diskBytes);

  @Test
  void oneSlowProbePassesAndTwoDoNot() {
    sync(800);
    assertThat(vitals.readings().sync()).isZero();
    sync(900);
    assertThat(vitals.readings().sync()).isEqualTo(800);
    sync(1);
    sync(1);
    assertThat(vitals.readings().sync()).isEqualTo(1);
  }

  @Test
  void aProbeThatHangsCountsBeforeItEnds() {
    vitals.reads().begin();
    millis += 900;
    assertThat(vitals.readings().read()).isZero();
    millis += 4000;
    assertThat(vitals.readings().read()).isEqualTo(4900);
  }

  @Test
  void aDiskThatTheNodeKeepsBusyIsNotSlow() {
    for (int i = 0; i < 5; i++) {
      diskBytes += 100 << 20;
      sync(800);
      assertThat(vitals.readings().sync()).isZero();
    }
    for (int i = 0; i < 20; i++) {
      sync(800);
      var _ = vitals.readings();
    }
    assertThat(vitals.readings().sync()).isGreaterThan(700);
  }

  private void sync(long took) {
    millis += 1000;
    vitals.syncs().begin();
    millis += took;
    vitals.syncs().end();
  }
}
