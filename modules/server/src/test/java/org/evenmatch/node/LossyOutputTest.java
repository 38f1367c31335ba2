package org.evenmatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.evenmatch.membership.Threads;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class LossyOutputTest {
  @Test
  void whatNobodyTakesIsDroppedAndCountedAndNothingWaits() {
    ByteArrayOutputStream taken = new ByteArrayOutputStream();
    LossyOutput lossy = new LossyOutput(taken, 100);
    PrintStream log = new PrintStream(lossy, false, StandardCharsets.UTF_8);
    for (int line = 0; line < 10; line++) {
      log.print(line + "\n");
    }
    lossy.drain(Duration.ofMillis(1));
    lossy.drain(Duration.ofDays(1));

    Thread writer = Thread.ofPlatform().daemon().start(lossy::passOn);
    try {
      while (!taken.toString(StandardCharsets.UTF_8).contains("dropped")) {
        Threads.sleep(Duration.ofMillis(5));
      }
      log.print("later\n");
      lossy.drain(Duration.ofDays(1));
    } finally {
      writer.interrupt();
    }

    assertThat(taken.toString(StandardCharsets.UTF_8).lines())
        .containsExactly(
            "0", "1", "2", "7 log messages were dropped, as nothing took them in time", "later");
  }
}
