package org.evenmatch.metadata.member;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.MemberTable;

/** Removes a member, unless its drain was cancelled. Answers whether it is gone. */
public record RemoveDrained(String id) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    if (state.files().locations().isDrained(id)) {
      remove(id, state);
    }
    return state.members().known(id).isEmpty();
  }

  /** Removes a member for good. Its copies stop counting. */
  public static void remove(String id, ClusterState state) {
    state
        .members()
        .known(id)
        .ifPresent(member -> state.members().depart(member, MemberTable.Standing.REMOVED));
    state.files().locations().follow(state.members());
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
