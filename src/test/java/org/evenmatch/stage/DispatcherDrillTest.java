package org.evenmatch.stage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DispatcherDrillTest {
  @Test
  void itEndsOrGivesWay() {
    assertThat(new DispatcherDrill().run(() -> true)).isTrue();
    assertThat(new DispatcherDrill().run(() -> false)).isFalse();
  }
}
