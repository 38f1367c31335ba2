package org.evenmatch.metadata;

/** Adds or updates a member. It replaces any other member of the same name, whose disk is gone. */
public record JoinMember(Member member) implements Command<MemberTable.Standing> {
  @Override
  public MemberTable.Standing apply(ClusterState state) {
    MemberTable.Standing standing = state.members().join(member);
    state.files().locations().follow(state.members());
    return standing;
  }

  @Override
  public Class<MemberTable.Standing> answerType() {
    return MemberTable.Standing.class;
  }
}
