package org.evenmatch.metadata.member;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable;

/**
 * Starts to empty a member, if it is a compute node or enough other storage nodes stay. Answers how
 * many stay, which is too few if nothing was started.
 *
 * @param up the ids of the members that are up
 */
public record StartDrain(String id, List<String> up) implements Command<Long> {
  @Override
  public Long apply(ClusterState state) {
    MemberTable members = state.members();
    long left =
        up.stream()
            .filter(other -> members.find(other).filter(Member::stores).isPresent())
            .filter(other -> !members.draining(other))
            .filter(other -> !other.equals(id))
            .count();
    boolean computeNode = members.find(id).filter(member -> !member.stores()).isPresent();
    if (computeNode || left > 2L * members.tolerate()) {
      new DrainMember(id, true).apply(state);
    }
    return left;
  }

  @Override
  public Class<Long> answerType() {
    return Long.class;
  }
}
