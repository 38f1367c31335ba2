package org.evenmatch.metadata;

import org.evenmatch.base.Tagged;
import org.evenmatch.base.Wire;

/**
 * A read of the replicated state, as a record. Its answer shares nothing mutable with the state.
 */
@Tagged("queries")
public interface Query<R> {
  R read(ClusterState state);

  Class<R> answerType();

  /** The answer as it travels, for {@link Wire#decode}. */
  default byte[] encodeAnswer(ClusterState state) {
    return Wire.encode(read(state));
  }
}
