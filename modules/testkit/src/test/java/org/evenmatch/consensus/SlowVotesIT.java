package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A busy machine or a slow disk can take over a second to store and send a vote. */
final class SlowVotesIT extends LiveClusterFixture {
  @AfterEach
  void hurry() {
    FaultyLinks.voteDelay = Duration.ZERO;
  }

  @Test
  void aNewGroupElectsALeader() {
    FaultyLinks.voteDelay = Duration.ofMillis(1200);

    create(1);

    assertThat(running.keySet()).anyMatch(this::leads);
  }
}
