package org.evenmatch.consensus;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.AwaitForSignal;

/**
 * Wakes the thread that sends a follower its entries, in the patched Ratis. Ratis's own signal is
 * lost if it comes just before the wait, and the entry then waits for the next heartbeat.
 */
public final class StickySignal extends AwaitForSignal {
  private final Semaphore signals = new Semaphore(0);

  public StickySignal(Object name) {
    super(name);
  }

  @Override
  public void await() throws InterruptedException {
    signals.acquire();
    signals.drainPermits();
  }

  @Override
  public boolean await(long time, TimeUnit unit) throws InterruptedException {
    boolean signalled = signals.tryAcquire(time, unit);
    return signals.drainPermits() > 0 || signalled;
  }

  @Override
  public void signal() {
    signals.release();
  }
}
