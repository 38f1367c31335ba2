package org.evenmatch.metadata;

import org.evenmatch.base.Tagged;

/**
 * A change to the replicated state, as a record in this package. It may be delivered twice, so it
 * is idempotent. To refuse, it throws a {@code Failure} before it has changed anything.
 */
@Tagged("commands")
public interface Command<R> {
  R apply(ClusterState state);

  Class<R> answerType();

  /** Whether it adds to what users keep, and so is refused once the state is at its limit. */
  default boolean grows() {
    return false;
  }
}
