package org.evenmatch.metadata.member;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;

/** Starts or stops emptying a member, which may have expired. Answers whether there is one. */
public record DrainMember(String id, boolean on) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.members().known(id).ifPresent(member -> state.members().drain(member, on));
    if (!on) {
      state.files().locations().setDrained(id, false);
    }
    return state.members().known(id).isPresent();
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
