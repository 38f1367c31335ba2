package org.evenmatch.metadata.member;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/** Whether a node is a member that is not being drained. The leader's view tells that late. */
public record TakesWork(String id) implements Query<Boolean> {
  @Override
  public Boolean read(ClusterState state) {
    return state.members().contains(id) && !state.members().draining(id);
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
