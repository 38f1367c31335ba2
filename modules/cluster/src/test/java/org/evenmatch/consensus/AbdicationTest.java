package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.consensus.Voters.Voter;
import org.junit.jupiter.api.Test;

class AbdicationTest {
  private final Voter other = Voter.fresh("n2", "127.0.0.1:2");
  private final Abdication abdication = new Abdication();

  @Test
  void theFirstTryNamesASuccessorAndTheWaysThenTakeTurns() {
    assertThat(abdication.next(() -> List.of(other))).contains(other);
    assertThat(abdication.next(() -> List.of(other))).isEmpty();
    assertThat(abdication.next(List::of)).isEmpty();
    assertThat(abdication.next(() -> List.of(other))).contains(other);

    abdication.reset();
    assertThat(abdication.next(() -> List.of(other))).contains(other);
  }
}
