package org.evenmatch.metadata;

import org.evenmatch.base.Tagged;

/**
 * A read of the replicated state, as a record. Its answer shares nothing mutable with the state.
 */
@Tagged("queries")
public interface Query<R> {
  R read(ClusterState state);

  Class<R> answerType();
}
