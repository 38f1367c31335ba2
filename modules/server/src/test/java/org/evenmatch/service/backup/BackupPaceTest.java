package org.evenmatch.service.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class BackupPaceTest {
  @Test
  void onlyABusyNodeWaitsAndAPauseEarnsNoBurst() {
    AtomicBoolean idle = new AtomicBoolean(true);
    BackupPace pace = new BackupPace(2, idle::get, 0);
    assertThat(pace.delay(1 << 30, 0)).isZero();
    idle.set(false);
    long later = Duration.ofHours(1).toNanos();
    assertThat(pace.delay(1 << 20, later)).isZero();
    assertThat(pace.delay(1 << 20, later)).hasMillis(250);
    assertThat(pace.delay(1 << 20, later)).hasMillis(500);
    idle.set(true);
    assertThat(pace.delay(1 << 20, later)).isZero();
  }
}
