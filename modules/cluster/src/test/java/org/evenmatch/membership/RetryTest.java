package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.Failure;
import org.junit.jupiter.api.Test;

final class RetryTest {
  private final List<Long> pauses = new ArrayList<>();

  @Test
  void pausesDoubleUpToALimitAndOnlyNotNowIsRepeated() {
    assertThatThrownBy(() -> failFor(Retry.FOREVER, 7)).hasMessage("final");
    assertThat(pauses).containsExactly(20L, 40L, 80L, 160L, 320L, 500L, 500L);
  }

  @Test
  void theLastFailureEndsTheTime() {
    assertThatThrownBy(() -> failFor(Duration.ZERO, 7)).hasMessage("later");
    assertThat(pauses).hasSize(1);
  }

  private void failFor(Duration timeout, int tries) {
    Retry.call(
        timeout,
        () -> {
          throw pauses.size() < tries ? Failure.notNow("later") : Failure.badInput("final");
        },
        (_, pause) -> pauses.add(pause.toMillis()));
  }
}
