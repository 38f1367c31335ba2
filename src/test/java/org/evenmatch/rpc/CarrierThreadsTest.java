package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class CarrierThreadsTest {
  @Test
  void busyVirtualThreadsDoNotKeepANewOneFromRunning() throws InterruptedException {
    CarrierThreads.manage();
    AtomicBoolean released = new AtomicBoolean();
    try {
      for (int i = 0; i < Runtime.getRuntime().availableProcessors() + 2; i++) {
        Thread.startVirtualThread(
            () -> {
              while (!released.get()) {
                Thread.onSpinWait();
              }
            });
      }
      assertThat(Thread.startVirtualThread(() -> {}).join(Duration.ofMinutes(1))).isTrue();
    } finally {
      released.set(true);
    }
  }
}
