package org.evenmatch.consensus;

import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.base.Failure;

/**
 * Bounds the bytes of the commands whose callers wait for the log. Short and long ones have a limit
 * each, so that no query or small load is turned away for a long command.
 */
final class CommandBacklog {
  private static final int SHORT_BYTES = 16 << 10;

  /** What a waiting call holds beside its command. */
  private static final int CALL_BYTES = 1 << 10;

  /** A command's place, which is held until its call ends. */
  interface Place extends AutoCloseable {
    @Override
    void close();
  }

  private final AtomicLong shortOnes = new AtomicLong();
  private final AtomicLong longOnes = new AtomicLong();
  private final long limit;

  CommandBacklog(long heap) {
    limit = heap / 32;
  }

  /** Throws NOT_NOW if the limit is reached. Until then, a command of any length gets a place. */
  Place enter(int commandBytes) {
    AtomicLong waiting = commandBytes <= SHORT_BYTES ? shortOnes : longOnes;
    long bytes = (long) CALL_BYTES + commandBytes;
    if (waiting.getAndUpdate(now -> now < limit ? now + bytes : now) >= limit) {
      throw Failure.notNow("the leader has more commands waiting than it can hold");
    }
    return () -> waiting.addAndGet(-bytes);
  }
}
