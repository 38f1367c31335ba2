package org.evenmatch.metadata.legacy;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable;
import org.evenmatch.metadata.member.AdmitMember;

/** As {@link AdmitMember}, but a known data folder also replaces the member of the same name. */
public record JoinMember(Member member) implements Command<MemberTable.Standing> {
  @Override
  public MemberTable.Standing apply(ClusterState state) {
    return AdmitMember.join(member, state);
  }

  @Override
  public Class<MemberTable.Standing> answerType() {
    return MemberTable.Standing.class;
  }
}
