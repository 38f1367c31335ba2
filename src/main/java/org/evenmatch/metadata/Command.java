package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * A change to the replicated state, as a record in this package. It may be delivered twice, so it
 * is idempotent. To refuse, it throws a {@code Failure} before it has changed anything.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public interface Command<R> {
  R apply(ClusterState state);

  Class<R> answerType();
}
