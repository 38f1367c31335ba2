package org.evenmatch.membership;

import java.util.Arrays;
import java.util.function.LongSupplier;

/** How long the last few turns of a probe took. One that hangs counts while it still runs. */
public final class RecentTimes {
  private final LongSupplier nanoClock;
  private final long[] nanos;
  private int next;
  private boolean running;
  private long startedAt;

  RecentTimes(int count, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    nanos = new long[count];
  }

  /** One thread at a time probes. */
  public synchronized void begin() {
    running = true;
    startedAt = nanoClock.getAsLong();
  }

  public synchronized void end() {
    running = false;
    add(nanoClock.getAsLong() - startedAt);
  }

  synchronized void add(long took) {
    nanos[next] = took;
    next = (next + 1) % nanos.length;
  }

  /** A running probe stands for itself and for those that it has held up. */
  synchronized long median() {
    long[] sorted = nanos.clone();
    long open = running ? nanoClock.getAsLong() - startedAt : 0;
    long heldUp = Math.min(sorted.length, 1 + open / Vitals.PROBE_EVERY.toNanos());
    for (int i = 0; i < heldUp; i++) {
      int oldest = (next + i) % sorted.length;
      sorted[oldest] = Math.max(sorted[oldest], open);
    }
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }

  synchronized long mean() {
    return Arrays.stream(nanos).sum() / nanos.length;
  }
}
