package org.evenmatch.service.backup;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Holds a node's backups to a rate while the node has a job to work on. */
final class BackupPace {
  /** For each compute thread. See journal/backups.md. */
  private static final long BYTES_PER_THREAD_SECOND = 2 << 20;

  private final long bytesPerSecond;
  private final BooleanSupplier idle;
  private long freeAt;

  BackupPace(int threads, BooleanSupplier idle, long nanoTime) {
    bytesPerSecond = BYTES_PER_THREAD_SECOND * threads;
    this.idle = idle;
    freeAt = nanoTime;
  }

  /** Books so many bytes, and returns how long to wait before sending them. */
  synchronized Duration delay(int bytes, long nanoTime) {
    if (idle.getAsBoolean()) {
      return Duration.ZERO;
    }
    long wait = Math.max(0, freeAt - nanoTime);
    freeAt = nanoTime + wait + bytes * 1_000_000_000L / bytesPerSecond;
    return Duration.ofNanos(wait);
  }
}
