package org.evenmatch.rpc;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Sizes the pool that carries this process's virtual threads. With many more carriers than cores,
 * each short step wakes another one. But virtual threads are never preempted, so with few, busy
 * handlers would block heartbeats. So there are few until they keep a new thread waiting.
 */
final class CarrierThreads {
  private static final int FEW = Runtime.getRuntime().availableProcessors() + 1;
  private static final int MANY = Math.max(32, 2 * FEW);

  /** After so many ticks in a row at which few carriers would have done, there are few again. */
  private static final int CALM_TICKS = 10;

  private final VirtualThreadSchedulerMXBean pool =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private @Nullable Thread probe;
  private int calmTicks;

  CarrierThreads() {
    pool.setParallelism(Math.max(FEW, pool.getParallelism()));
  }

  /** A platform thread calls this about ten times a second. */
  void tick() {
    if (probe != null && probe.isAlive()) {
      calmTicks = 0;
      pool.setParallelism(MANY);
      // The pool wakes a carrier only for a task in an empty queue, and a new thread picks its own.
      Thread.ofPlatform().daemon().start(CarrierThreads::startProbe);
    } else if (pool.getParallelism() > FEW) {
      calmTicks = pool.getMountedVirtualThreadCount() < FEW ? calmTicks + 1 : 0;
      if (calmTicks >= CALM_TICKS) {
        pool.setParallelism(FEW);
      }
    } else if (pool.getQueuedVirtualThreadCount() > 0) {
      probe = startProbe();
    }
  }

  private static Thread startProbe() {
    return Thread.startVirtualThread(() -> {});
  }
}
