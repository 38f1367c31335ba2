package org.evenmatch.client;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Counts the nanoseconds in which this process ran. A command that was suspended could try no node
 * meanwhile, so that time must not use up its patience.
 */
final class AwakeClock {
  static final Duration LONGEST_GAP = Duration.ofSeconds(1);

  private static final AwakeClock PROCESS = ticking();

  private final LongSupplier wall;
  private long readAt;
  private long awake;

  AwakeClock(LongSupplier wall) {
    this.wall = wall;
    readAt = wall.getAsLong();
  }

  static long nanoTime() {
    return PROCESS.read();
  }

  private static AwakeClock ticking() {
    AwakeClock clock = new AwakeClock(System::nanoTime);
    Thread.ofPlatform()
        .daemon()
        .name("clock")
        .start(
            () -> {
              while (!Thread.currentThread().isInterrupted()) {
                LockSupport.parkNanos(LONGEST_GAP.toNanos() / 4);
                var _ = clock.read();
              }
            });
    return clock;
  }

  synchronized long read() {
    long now = wall.getAsLong();
    awake += Math.min(now - readAt, LONGEST_GAP.toNanos());
    readAt = now;
    return awake;
  }
}
