package org.evenmatch.base;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/**
 * Knows the work that a node cannot do without, and tells when some has ended or stands still. It
 * has no effect in a process that is no node. See journal/supervising-a-node.md.
 */
public final class Supervisor {
  private static final Set<Watch> WATCHES = ConcurrentHashMap.newKeySet();
  private static volatile BiConsumer<String, Throwable> onEnd = (_, _) -> {};

  /** Work that must show progress until this is closed. */
  public static final class Watch implements AutoCloseable {
    private final String name;
    private final AtomicInteger stillTicks = new AtomicInteger();

    private Watch(String name) {
      this.name = name;
    }

    public void progress() {
      stillTicks.set(0);
    }

    @Override
    public void close() {
      WATCHES.remove(this);
    }
  }

  private Supervisor() {}

  /** Says who hears of lasting work that has ended. */
  public static void onEnd(BiConsumer<String, Throwable> listener) {
    onEnd = listener;
  }

  /** Reports that lasting work cannot go on in this process. */
  public static void ended(String name, Throwable cause) {
    onEnd.accept(name, cause);
  }

  /** Wraps a loop that may return, but that nothing would start again if it threw. */
  public static Runnable lasting(String name, Runnable loop) {
    return () -> {
      try {
        loop.run();
      } catch (RuntimeException | Error e) {
        ended(name, e);
        throw e;
      }
    };
  }

  /** Each wait of the work must have a far shorter limit, unless it is for this node's disk. */
  public static Watch watch(String name) {
    Watch watch = new Watch(name);
    WATCHES.add(watch);
    return watch;
  }

  /** Counts one tick, and names the work that has made no progress for {@code limit} of them. */
  public static List<String> tick(int limit) {
    List<String> still = new ArrayList<>();
    for (Watch watch : WATCHES) {
      if (watch.stillTicks.incrementAndGet() >= limit) {
        still.add(watch.name);
      }
    }
    return still;
  }

  /** Forgets the ticks so far, as something outside this process has held the work up. */
  public static void excuse() {
    WATCHES.forEach(Watch::progress);
  }
}
