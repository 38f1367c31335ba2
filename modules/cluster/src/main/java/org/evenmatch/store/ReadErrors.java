package org.evenmatch.store;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Tells a copy that can never be read again from one that cannot be read now. No error says which
 * it is, so the copy is tried again and again, and is given up only if no try succeeds.
 */
final class ReadErrors {
  /** How long the tries must fail while the disk takes writes and reads its other copies. */
  static final Duration LIMIT = Duration.ofMinutes(1);

  /** A disk that reads nothing is likelier to come back, and gets so many times as long. */
  static final int DISK_FACTOR = 5;

  /** The most that counts between two tries, as nothing is known about the time between them. */
  static final Duration LONGEST_GAP = LIMIT.dividedBy(4);

  private record Streak(long lastTry, long nanos) {}

  private final LongSupplier nanoClock;
  private final Map<String, Streak> streaks = new ConcurrentHashMap<>();

  ReadErrors(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Notes a try that has failed on a disk that takes writes. */
  void failed(String name, boolean readsOthers) {
    long now = nanoClock.getAsLong();
    streaks.compute(
        name,
        (_, last) -> {
          if (last == null) {
            return new Streak(now, 0);
          }
          long gap = Math.clamp(now - last.lastTry, 0, LONGEST_GAP.toNanos());
          return new Streak(now, last.nanos + (readsOthers ? gap : gap / DISK_FACTOR));
        });
  }

  void forget(String name) {
    streaks.remove(name);
  }

  /** Whether a further error counts as damage. */
  boolean areLasting(String name) {
    Streak streak = streaks.get(name);
    return streak != null && streak.nanos >= LIMIT.toNanos();
  }
}
