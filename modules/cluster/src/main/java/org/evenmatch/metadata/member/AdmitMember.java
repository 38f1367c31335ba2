package org.evenmatch.metadata.member;

import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable;
import org.jspecify.annotations.Nullable;

/**
 * Adds or updates a member. Only a new data folder replaces the member of the same name. That a
 * known one takes the name, as when addresses are handed out anew, says nothing of the other's
 * disk.
 *
 * @param draining whether it was forgotten during a drain, which goes on; null up to format 6
 */
public record AdmitMember(Member member, @Nullable Boolean draining)
    implements Command<MemberTable.Standing> {
  public AdmitMember(Member member) {
    this(member, false);
  }

  @Override
  public MemberTable.Standing apply(ClusterState state) {
    member.release().requireFor(member.name(), state.members().clusterVersion());
    if (!member.stores()) {
      state.members().known(member.id()).ifPresent(AdmitMember::requireComputeNode);
      state
          .members()
          .named(member.name())
          .filter(holder -> state.members().contains(holder.id()))
          .ifPresent(AdmitMember::requireComputeNode);
      if (draining != null) {
        state.members().makeWayForComputeNode(member);
      }
    }
    state.members().makeWayFor(member);
    MemberTable.Standing standing = join(member, state);
    if (standing == MemberTable.Standing.MEMBER && Boolean.TRUE.equals(draining)) {
      new DrainMember(member.id(), true).apply(state);
    }
    return standing;
  }

  /** A compute node in a storage node's place would drop that node's copies, and maybe its vote. */
  private static void requireComputeNode(Member known) {
    if (known.stores()) {
      throw Failure.badInput(
          ("%1$s is a storage node and may hold copies, so no compute node can take its place;"
                  + " start it without `--role compute`, or run `cluster remove %1$s` and then"
                  + " start it on an empty data folder")
              .formatted(known.name()));
    }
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
