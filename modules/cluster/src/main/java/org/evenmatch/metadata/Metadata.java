package org.evenmatch.metadata;

/**
 * The replicated state as any node reaches it. Calls are linearizable and ride out a change of
 * leader. After a NOT_NOW failure a command may still take effect.
 */
public interface Metadata {
  <R> R submit(Command<R> command);

  <R> R query(Query<R> query);
}
