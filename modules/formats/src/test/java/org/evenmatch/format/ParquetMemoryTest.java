package org.evenmatch.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ParquetMemoryTest {
  private final ParquetMemory memory = new ParquetMemory(1000L << 20);

  @Test
  void aFileThatWouldExhaustTheHeapIsRefused() {
    assertThatThrownBy(() -> memory.take(700L << 20))
        .isInstanceOfSatisfying(
            BadRecord.class, bad -> assertThat(bad.reason()).contains("600 MiB"));
  }

  @Test
  void aLargeReaderWaitsUntilItIsAlone() throws InterruptedException {
    ParquetMemory.Lease first = memory.take(50L << 20);
    memory.take(50L << 20).close();
    Thread large = Thread.ofPlatform().start(() -> memory.take(500L << 20).close());
    while (large.isAlive() && large.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    assertThat(large.isAlive()).isTrue();
    first.close();
    assertThat(large.join(Duration.ofMinutes(1))).isTrue();
  }
}
