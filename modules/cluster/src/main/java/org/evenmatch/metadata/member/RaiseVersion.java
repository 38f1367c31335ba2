package org.evenmatch.metadata.member;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable;

/**
 * Raises the cluster's version to the newest that a member can write, if all members can. The check
 * is part of the entry, so no member can go back between the two.
 */
public record RaiseVersion() implements Command<RaiseVersion.Outcome> {
  /**
   * What the command found.
   *
   * @param older the members that keep the cluster from {@code wanted}, in which case nothing
   *     changed
   */
  public record Outcome(int before, int wanted, List<Member> older) {}

  @Override
  public Outcome apply(ClusterState state) {
    MemberTable members = state.members();
    int before = members.clusterVersion();
    int wanted =
        members.all().stream().mapToInt(it -> it.release().newest()).reduce(before, Math::max);
    List<Member> older =
        members.all().stream()
            .filter(it -> wanted > before && it.release().newest() < wanted)
            .toList();
    if (older.isEmpty()) {
      members.raiseClusterVersion(wanted);
    }
    return new Outcome(before, wanted, older);
  }

  @Override
  public Class<Outcome> answerType() {
    return Outcome.class;
  }
}
