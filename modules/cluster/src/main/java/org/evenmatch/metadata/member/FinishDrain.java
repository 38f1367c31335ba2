package org.evenmatch.metadata.member;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;

/**
 * Makes sure that no file comes to depend on a draining member: from now on, one that is adopted
 * needs all its copies elsewhere. Answers whether the member is still draining.
 */
public record FinishDrain(String id) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    boolean draining = state.members().draining(id);
    state.files().locations().setDrained(id, draining);
    return draining;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
