package org.evenmatch.metadata;

/** A command that applies once for its idempotency key. */
public interface KeyedCommand<R> extends Command<R> {
  /** Whether it is a repeat, which changes nothing and gets the first answer. */
  boolean repeats(ClusterState state);

  /** Throws BAD_INPUT if it is no repeat, and yet its key has been used. */
  void checkKey(ClusterState state);
}
