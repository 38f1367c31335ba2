package org.evenmatch.metadata;

/** Adds or updates a member. It replaces any other member of the same name, whose disk is gone. */
public record JoinMember(Member member, int tolerate) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.members().join(member, tolerate);
    state.files().follow(state.members());
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
