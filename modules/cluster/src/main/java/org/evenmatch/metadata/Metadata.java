package org.evenmatch.metadata;

import java.util.function.Supplier;

/**
 * The replicated state as any node reaches it. Calls are linearizable and ride out a change of
 * leader. After a NOT_NOW failure a command may still take effect.
 */
public interface Metadata {
  <R> R submit(Command<R> command);

  /**
   * The same for a command that rests on answers which age, such as those of its files' holders.
   * Each try but the first sends what {@code again} gives, as the leader may have been one of them.
   */
  default <R> R submit(Command<R> command, Supplier<Command<R>> again) {
    return submit(command);
  }

  <R> R query(Query<R> query);
}
