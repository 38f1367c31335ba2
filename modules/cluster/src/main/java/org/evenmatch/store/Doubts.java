package org.evenmatch.store;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** The nodes that have lately let this one down. They are asked last, before the leader knows. */
final class Doubts {
  private static final long LONGEST = Duration.ofSeconds(10).toNanos();

  /**
   * One lost race may be chance, so the first doubt is short, and grows if the next is lost too.
   */
  private static final long SHORTEST = Duration.ofMillis(100).toNanos();

  private static final int GROWTH = 4;

  private record Doubt(long until, long length) {}

  private final LongSupplier nanoClock;
  private final Map<String, Doubt> byNode = new ConcurrentHashMap<>();

  Doubts(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  boolean has(String node) {
    Doubt doubt = byNode.get(node);
    return doubt != null && doubt.until - nanoClock.getAsLong() > 0;
  }

  void failed(String node) {
    byNode.put(node, new Doubt(nanoClock.getAsLong() + LONGEST, LONGEST));
  }

  /** Notes that another node did the work of one that had had so many nanoseconds for it. */
  void overtaken(String node, long waited) {
    long now = nanoClock.getAsLong();
    byNode.compute(
        node,
        (_, last) -> {
          if (last != null && last.until - now > 0) {
            return last;
          }
          long grown = last != null && now - last.until < LONGEST ? GROWTH * last.length : 0;
          long length = Math.clamp(Math.max(grown, GROWTH * waited), SHORTEST, LONGEST);
          return new Doubt(now + length, length);
        });
  }

  /** Notes a transfer in time, after which the next doubt is a first one. */
  void kept(String node) {
    if (!has(node)) {
      byNode.remove(node);
    }
  }
}
