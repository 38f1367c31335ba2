package org.evenmatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class AwakeClockTest {
  @Test
  void aSuspensionCountsAsAMoment() {
    AtomicLong wall = new AtomicLong(-5);
    AwakeClock clock = new AwakeClock(wall::get);

    wall.addAndGet(100);
    assertThat(clock.read()).isEqualTo(100);

    wall.addAndGet(Duration.ofHours(1).toNanos());
    assertThat(clock.read()).isEqualTo(100 + AwakeClock.LONGEST_GAP.toNanos());
  }
}
