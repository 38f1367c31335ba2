package org.evenmatch.metadata;

/**
 * Adds or updates a member. Only a new data folder replaces the member of the same name. That a
 * known one takes the name, as when addresses are handed out anew, says nothing of the other's
 * disk.
 */
public record AdmitMember(Member member) implements Command<MemberTable.Standing> {
  @Override
  public MemberTable.Standing apply(ClusterState state) {
    state.members().makeWayFor(member);
    return join(member, state);
  }

  /** Adds or updates a member, and replaces any other of the same name, whose disk is gone. */
  public static MemberTable.Standing join(Member member, ClusterState state) {
    MemberTable.Standing standing = state.members().join(member);
    state.files().locations().follow(state.members());
    return standing;
  }

  @Override
  public Class<MemberTable.Standing> answerType() {
    return MemberTable.Standing.class;
  }
}
