package org.evenmatch.durability;

import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Query;

/** The member of a name, also if it has expired. Throws NOT_FOUND if there is none. */
public record FindMember(String name) implements Query<Member> {
  @Override
  public Member read(ClusterState state) {
    return state
        .members()
        .named(name)
        .orElseThrow(() -> Failure.notFound("the cluster has no node named " + name));
  }

  @Override
  public Class<Member> answerType() {
    return Member.class;
  }
}
