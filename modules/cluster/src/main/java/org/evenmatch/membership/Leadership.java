package org.evenmatch.membership;

import java.util.concurrent.CompletableFuture;
import org.evenmatch.metadata.Command;

/** One term as leader. It starts once this node has applied all earlier terms' entries. */
public interface Leadership extends StateReader {
  /** Logs a command without waiting. Commands sent close together share one log entry. */
  <R> CompletableFuture<R> propose(Command<R> command);

  /** Calls the listener after entries are applied. It must not block. */
  void onChange(Runnable listener);

  /** The log index of the latest command that has been applied, or 0 if that is not known. */
  default long lastChange() {
    return 0;
  }

  /** Milliseconds since 1970, by the clock from which runs get their times. */
  default long now() {
    return System.currentTimeMillis();
  }
}
