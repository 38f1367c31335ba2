package org.evenmatch.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells whether this machine's network carries so little that no packet can have to queue. */
final class TrafficMonitor {
  static final Path LINUX_COUNTERS = Path.of("/proc/net/dev");

  /** Under one megabit a second, and far above what an idle node sends. */
  private static final double QUIET_BYTES_PER_SECOND = 100_000;

  private static final int RECEIVED_COLUMN = 1;
  private static final int SENT_COLUMN = 9;

  private final Path counters;
  private long bytes;
  private long readAt;

  TrafficMonitor(Path counters, long now) {
    this.counters = counters;
    readAt = now;
  }

  /** Whether it has been quiet since the last call. False where the system does not say. */
  synchronized boolean quiet(long now) {
    long before = bytes;
    double seconds = (now - readAt) / 1e9;
    readAt = now;
    try {
      bytes =
          Files.readAllLines(counters).stream()
              .filter(line -> line.contains(":"))
              .map(line -> line.strip().split("[:\\s]+", -1))
              .filter(row -> row.length > SENT_COLUMN && !row[0].equals("lo"))
              .mapToLong(
                  row -> Long.parseLong(row[RECEIVED_COLUMN]) + Long.parseLong(row[SENT_COLUMN]))
              .sum();
    } catch (IOException | NumberFormatException e) {
      return false;
    }
    return bytes - before < QUIET_BYTES_PER_SECOND * seconds;
  }
}
