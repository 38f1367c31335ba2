package org.evenmatch.rpc;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Sizes the pool that carries this process's virtual threads. With many more carriers than cores,
 * each short step wakes another one. But virtual threads are never preempted, so with few, busy
 * handlers would block heartbeats. So there are few until they keep a new thread waiting.
 */
final class CarrierThreads {
  private static final int FEW = Runtime.getRuntime().availableProcessors() + 1;
  private static final int MANY = Math.max(32, 2 * FEW);
  private static final Duration TICK = Duration.ofMillis(100);

  /** After so many ticks in a row at which few carriers would have done, there are few again. */
  private static final int CALM_TICKS = 10;

  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private CarrierThreads() {}

  /** Only the first call has an effect. */
  static void manage() {
    if (!STARTED.getAndSet(true)) {
      Thread.ofPlatform().daemon().name("carrier-sizer").start(CarrierThreads::run);
    }
  }

  private static void run() {
    VirtualThreadSchedulerMXBean pool =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    while (true) {
      pool.setParallelism(FEW);
      awaitStarvation(pool);
      pool.setParallelism(MANY);
      for (int calm = 0; calm < CALM_TICKS; ) {
        tick();
        calm = pool.getMountedVirtualThreadCount() < FEW ? calm + 1 : 0;
      }
    }
  }

  private static void awaitStarvation(VirtualThreadSchedulerMXBean pool) {
    Thread probe;
    do {
      probe = pool.getQueuedVirtualThreadCount() == 0 ? null : Thread.startVirtualThread(() -> {});
      tick();
    } while (probe == null || !probe.isAlive());
  }

  private static void tick() {
    LockSupport.parkNanos(TICK.toNanos());
  }
}
