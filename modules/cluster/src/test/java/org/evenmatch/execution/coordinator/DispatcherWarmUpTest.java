package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DispatcherWarmUpTest {
  @Test
  void itEndsOrGivesWay() {
    assertThat(new DispatcherWarmUp().run(() -> true)).isTrue();
    assertThat(new DispatcherWarmUp().run(() -> false)).isFalse();
  }
}
