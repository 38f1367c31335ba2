package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  @Test
  void aCrowdOfRealCallersWaitsAndNoneIsClosed() {
    Handshakes handshakes = new Handshakes(2, Duration.ofMinutes(1));
    assertThat(
            Stream.generate(handshakes::begin)
                .limit(50)
                .map(outcome -> outcome.completeOnTimeout(true, 5, TimeUnit.MILLISECONDS))
                .toList())
        .allMatch(CompletableFuture::join);
  }

  @Test
  void aHandshakeHasOneDeadline() {
    assertThat(new Handshakes(2, Duration.ofMillis(10)).begin().join()).isFalse();
  }
}
