package org.evenmatch.membership;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** When this process learned of each position of the data sets, by its own monotonic clock. */
public final class PositionHistory {
  private static final int KEPT = 10_000;
  private static final int GIVEN = 64;

  /** The data sets had reached this position so many nanoseconds ago, if not earlier. */
  public record Reached(long ago, long position) {}

  private record Stamp(long time, long position) {}

  private final Deque<Stamp> newestFirst = new ArrayDeque<>();

  public synchronized void note(long position) {
    if (newestFirst.isEmpty() || newestFirst.getFirst().position() != position) {
      newestFirst.addFirst(new Stamp(System.nanoTime(), position));
    }
    if (newestFirst.size() > KEPT) {
      newestFirst.removeLast();
    }
  }

  /** The last few positions that it knew so many nanoseconds ago, newest first. */
  public synchronized List<Reached> before(long ago) {
    long now = System.nanoTime();
    return newestFirst.stream()
        .map(stamp -> new Reached(now - stamp.time(), stamp.position()))
        .filter(reached -> reached.ago() >= ago)
        .limit(GIVEN)
        .toList();
  }
}
