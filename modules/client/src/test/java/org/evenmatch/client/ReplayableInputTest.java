package org.evenmatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ReplayableInputTest {
  @Test
  void aSecondSenderRepeatsTheStartWhileTheFirstWaitsForThePipe() throws Exception {
    byte[] start = {1, 2, 3};
    CompletableFuture<Boolean> waiting = new CompletableFuture<>();
    CompletableFuture<Integer> end = new CompletableFuture<>();
    InputStream quiet =
        new ByteArrayInputStream(new byte[0]) {
          @Override
          public synchronized int read(byte[] bytes, int from, int length) {
            waiting.complete(true);
            return end.join();
          }
        };
    try (ReplayableInput input =
            new ReplayableInput(
                () -> new SequenceInputStream(new ByteArrayInputStream(start), quiet));
        ExecutorService senders = Executors.newCachedThreadPool()) {
      try {
        var _ = senders.submit(input.replay()::readAllBytes);
        waiting.get();
        assertThat(senders.submit(() -> input.replay().read()))
            .succeedsWithin(Duration.ofSeconds(30))
            .isEqualTo(1);
      } finally {
        end.complete(-1);
      }
    }
  }
}
