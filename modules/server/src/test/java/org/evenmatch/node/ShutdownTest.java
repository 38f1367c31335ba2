package org.evenmatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class ShutdownTest {
  @Test
  void requestsOutlastASlowElectionButNotTheLossOfMostVoters() {
    AtomicInteger asked = new AtomicInteger();
    long beyondAnyLimit = System.nanoTime() + Duration.ofHours(1).toNanos();

    Shutdown.finish(
        new CompletableFuture<>(), beyondAnyLimit, () -> false, () -> asked.incrementAndGet() == 1);

    assertThat(asked).hasValue(2);
  }
}
