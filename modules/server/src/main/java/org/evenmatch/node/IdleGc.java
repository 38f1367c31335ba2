package org.evenmatch.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.evenmatch.membership.Threads;

/**
 * Collects a run's garbage between runs. Left alone, the next run would grow the heap into pages
 * that are slow to touch and then pause in its middle, while a whole cluster waits for this node.
 */
final class IdleGc {
  private static final Duration GLANCE = Duration.ofSeconds(1);
  private static final long LEAST_GARBAGE = 128 << 20;

  /** A collection holds every caller up for a few tenths of a second. Monitors ask less often. */
  private static final long MOST_REQUESTS_A_GLANCE = 20;

  private final BooleanSupplier idle;
  private final LongSupplier requests;
  private final LongSupplier oldBytes;
  private final Runnable collect;
  private boolean wasIdle;
  private long liveBytes;
  private long requestsSeen;

  IdleGc(BooleanSupplier idle, LongSupplier requests, LongSupplier oldBytes, Runnable collect) {
    this.idle = idle;
    this.requests = requests;
    this.oldBytes = oldBytes;
    this.collect = collect;
  }

  static AutoCloseable start(BooleanSupplier idle, LongSupplier requests) {
    IdleGc idleGc = new IdleGc(idle, requests, IdleGc::oldGeneration, System::gc);
    return Threads.repeat("idle-gc", GLANCE, idleGc::glance)::interrupt;
  }

  void glance() {
    long before = requestsSeen;
    requestsSeen = requests.getAsLong();
    boolean isIdle = idle.getAsBoolean() && requestsSeen - before <= MOST_REQUESTS_A_GLANCE;
    // A collection takes time by what is live, so it waits for at least as much garbage.
    if (wasIdle
        && isIdle
        && oldBytes.getAsLong() - liveBytes > Math.max(LEAST_GARBAGE, liveBytes)) {
      collect.run();
      liveBytes = oldBytes.getAsLong();
    }
    liveBytes = Math.min(liveBytes, oldBytes.getAsLong());
    wasIdle = isIdle;
  }

  /** Of the heap's pools, only the old generation supports a threshold. */
  private static long oldGeneration() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
        .map(MemoryPoolMXBean::getUsage)
        .mapToLong(usage -> usage.getUsed())
        .sum();
  }
}
