package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class CallLimitTest {
  private final CallLimit limit = new CallLimit(Duration.ZERO);

  @Test
  void oneCallTooManyIsRefusedAndOtherOperationsAreNot() {
    assertThatThrownBy(() -> among(CallLimit.AT_ONCE, () -> limit.inTurn("submit", () -> true)))
        .hasMessageContaining("more calls for the leader");
    assertThat(among(CallLimit.AT_ONCE, () -> limit.inTurn("query", () -> true))).isTrue();
  }

  private boolean among(int calls, Supplier<Boolean> last) {
    return calls == 0 ? last.get() : limit.inTurn("submit", () -> among(calls - 1, last));
  }
}
