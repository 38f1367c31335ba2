package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TrafficMonitorTest {
  private static final long SECOND = 1_000_000_000;
  private static final String COUNTERS =
      """
      Inter-|   Receive                                                |  Transmit
       face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets errs drop fifo colls carrier compressed
          lo: %d 1 0 0 0 0 0 0 1 1 0 0 0 0 0 0
        eth0:%d 1 0 0 0 0 0 0 %d 1 0 0 0 0 0 0
      """;

  @Test
  void countsBothWaysButNotTheLoopback(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("dev");
    TrafficMonitor traffic = new TrafficMonitor(file, 0);
    assertThat(traffic.quiet(SECOND)).as("without counters").isFalse();
    Files.writeString(file, COUNTERS.formatted(9_000_000, 5000, 5000));
    assertThat(traffic.quiet(2 * SECOND)).isTrue();
    Files.writeString(file, COUNTERS.formatted(9_000_000, 500_000, 5000));
    assertThat(traffic.quiet(3 * SECOND)).isFalse();
    Files.writeString(file, COUNTERS.formatted(9_000_000, 500_000, 500_000));
    assertThat(traffic.quiet(4 * SECOND)).isFalse();
    assertThat(traffic.quiet(5 * SECOND)).isTrue();
  }
}
