package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * A read of the replicated state, as a record. Its answer shares nothing mutable with the state.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
public interface Query<R> {
  R read(ClusterState state);

  Class<R> answerType();
}
