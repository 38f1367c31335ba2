package org.evenmatch.metadata;

/** Removes a member for good. Its copies stop counting. */
public record RemoveMember(String id) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state
        .members()
        .find(id)
        .ifPresent(member -> state.members().depart(member, MemberTable.Standing.REMOVED));
    state.files().locations().follow(state.members());
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
