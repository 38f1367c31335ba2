package org.evenmatch.metadata.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.UnlessKeyUsed;
import org.junit.jupiter.api.Test;

/** Keys that were used while all changes of a catalogue shared them. */
final class SwapOnceTest {
  private final ClusterState state = ClusterState.empty();

  @Test
  void anOlderReceiptAnswersOnlyItsOwnKindOfRequest() {
    answer("k", "trim before 2", null);

    assertThat(answer("k", "revert", null)).as("as older logs replay").isEqualTo("trim before 2");
    assertThat(answer("k", "trim before 3", "trim")).isEqualTo("trim before 2");
    assertThat(answer("k", "revert", "revert")).isEqualTo("revert");
  }

  @Test
  void aForgottenOlderKeyIsNotAppliedAgain() {
    for (int i = 0; i <= 50_000; i++) {
      answer("k" + i, "revert", null);
    }

    assertThatThrownBy(() -> answer("k0", "revert", "revert")).hasMessageContaining("so long ago");
  }

  private String answer(String key, String request, String verb) {
    var receipt = new SwapOnce.Receipt(request, new byte[0]);
    return new UnlessKeyUsed<>(new SwapOnce("catalogue d", key, null, receipt, null, null, verb))
        .apply(state)
        .receipt()
        .request();
  }
}
