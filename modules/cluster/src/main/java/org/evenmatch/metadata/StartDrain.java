package org.evenmatch.metadata;

import java.util.List;

/**
 * Starts to empty a member, if enough others stay. Answers how many do, which is too few if nothing
 * was started.
 *
 * @param up the ids of the members that are up
 */
public record StartDrain(String id, List<String> up) implements Command<Long> {
  @Override
  public Long apply(ClusterState state) {
    MemberTable members = state.members();
    long left =
        up.stream()
            .filter(other -> members.contains(other) && !members.draining(other))
            .filter(other -> !other.equals(id))
            .count();
    if (left > 2L * members.tolerate()) {
      new DrainMember(id, true).apply(state);
    }
    return left;
  }

  @Override
  public Class<Long> answerType() {
    return Long.class;
  }
}
