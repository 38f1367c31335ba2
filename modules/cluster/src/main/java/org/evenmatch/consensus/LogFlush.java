package org.evenmatch.consensus;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.raftlog.RaftLog;
import org.evenmatch.membership.Threads;

/** Waits for a running server's log. A leader commits nothing that it has not synced itself. */
final class LogFlush {
  private static final Duration LOOK = Duration.ofMillis(100);

  private LogFlush() {}

  /** Returns once the log has synced anything more, has nothing to sync, or has stopped. */
  static void await(RaftLog log, BooleanSupplier runs) {
    long synced = log.getFlushIndex();
    try {
      while (runs.getAsBoolean()
          && log.getFlushIndex() == synced
          && log.getNextIndex() - 1 > synced) {
        Threads.sleep(LOOK);
      }
    } catch (IllegalStateException _) {
      // The log has just been closed.
    }
  }
}
