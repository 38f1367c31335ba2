package org.evenmatch.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.evenmatch.runtime.HeapReserve;

/**
 * Notices a heap so full that the node does nothing but collect it. Each collection frees a few
 * bytes, so the JVM never throws. The watching allocates nothing.
 */
final class GcThrashing {
  private static final Duration GLANCE = Duration.ofSeconds(5);
  private static final Set<String> FULL_COLLECTORS =
      Set.of("MarkSweepCompact", "PS MarkSweep", "G1 Old Generation");
  private static final double FROZEN_SHARE = 0.9;

  /** Glances are counted, and not seconds, as a process may be paused within a collection. */
  static final int GLANCES_TO_SHED = 4;

  static final int GLANCES_TO_END = 12;

  private final Runnable shedWork;
  private final Runnable end;
  private int frozenGlances;

  GcThrashing(Runnable shedWork, Runnable end) {
    this.shedWork = shedWork;
    this.end = end;
  }

  /** First has the node's tasks and requests fail, and calls {@code end} if that does not help. */
  static void watch(Runnable end) {
    GcThrashing thrashing = new GcThrashing(HeapReserve::use, end);
    ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> FULL_COLLECTORS.contains(collector.getName()))
        .forEach(
            collector ->
                Thread.ofPlatform()
                    .daemon()
                    .name("gc-thrashing")
                    .start(() -> thrashing.follow(collector)));
  }

  private void follow(GarbageCollectorMXBean collector) {
    while (true) {
      long start = System.nanoTime();
      long collected = collector.getCollectionTime();
      LockSupport.parkNanos(GLANCE.toNanos());
      glance(collector.getCollectionTime() - collected, (System.nanoTime() - start) / 1_000_000);
    }
  }

  /** Hears how many of the last milliseconds went to full collections. */
  void glance(long collecting, long elapsed) {
    frozenGlances = collecting > FROZEN_SHARE * elapsed ? frozenGlances + 1 : 0;
    if (frozenGlances >= GLANCES_TO_END) {
      end.run();
    } else if (frozenGlances >= GLANCES_TO_SHED) {
      shedWork.run();
    }
  }
}
