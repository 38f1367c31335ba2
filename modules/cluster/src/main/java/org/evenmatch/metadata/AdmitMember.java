package org.evenmatch.metadata;

/**
 * As {@link JoinMember}, but only a new data folder replaces the member of the same name. That a
 * known one takes the name, as when addresses are handed out anew, says nothing of the other's
 * disk.
 */
public record AdmitMember(Member member) implements Command<MemberTable.Standing> {
  @Override
  public MemberTable.Standing apply(ClusterState state) {
    state.members().makeWayFor(member);
    return new JoinMember(member).apply(state);
  }

  @Override
  public Class<MemberTable.Standing> answerType() {
    return MemberTable.Standing.class;
  }
}
