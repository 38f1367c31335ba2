package org.evenmatch.metadata.reference;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;

/**
 * Refuses from now on each {@link SwapReferences} that states a time before this second of the
 * log's clock. It answers with the start of the latest second that was so sealed, in milliseconds.
 */
public record SealTime() implements Command<Long> {
  @Override
  public Long apply(ClusterState state) {
    return state.files().named().seal(state.runs().time(0) / 1000 * 1000);
  }

  @Override
  public Class<Long> answerType() {
    return Long.class;
  }
}
