package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.MemberTable.Standing;
import org.evenmatch.metadata.member.AdmitMember;
import org.evenmatch.metadata.member.FinishDrain;
import org.evenmatch.metadata.member.ForgetComputeNodes;
import org.evenmatch.metadata.member.RemoveDrained;
import org.evenmatch.metadata.member.StartDrain;
import org.junit.jupiter.api.Test;

class ComputeMembersTest {
  private final ClusterState state = ClusterState.tolerating(0);

  private static Member compute(String id, String name) {
    return new Member(id, name, name + ":1", "", 1, 1, Member.Role.COMPUTE);
  }

  private Standing admit(Member member) {
    return new AdmitMember(member).apply(state);
  }

  @Test
  void aMemberThatWasStoredWithoutARoleStores() {
    byte[] stored =
        Wire.encode(
            Map.of(
                "id", "a", "name", "n", "address", "n:1", "zone", "", "threads", 1, "memory", 1));

    assertThat(Wire.decode(stored, Member.class))
        .isEqualTo(new Member("a", "n", "n:1", "", 1, 1, Member.Role.STORAGE, Release.EARLIER));
  }

  @Test
  void computeNodesLeaveNoTraceHoweverTheyGo() {
    admit(compute("spot-died", "spot-a"));
    admit(compute("spot-replaced", "spot-b"));
    admit(compute("spot-removed", "spot-b"));
    new StartDrain("spot-removed", List.of()).apply(state);
    new FinishDrain("spot-removed").apply(state);
    new RemoveDrained("spot-removed").apply(state);
    assertThat(admit(compute("spot-removed", "spot-b"))).isEqualTo(Standing.REMOVED);

    new ForgetComputeNodes(List.of("spot-died", "spot-removed")).apply(state);

    assertThat(new String(Wire.encode(state), StandardCharsets.ISO_8859_1)).doesNotContain("spot");
    assertThat(admit(compute("spot-died", "spot-a"))).isEqualTo(Standing.MEMBER);
  }

  @Test
  void aStorageNodeIsNeitherForgottenNorOustedByAComputeNode() {
    Member storage = new Member("id", "name", "name:1", "", 1, 100);
    admit(storage);
    admit(compute("small", "small"));

    new ForgetComputeNodes(List.of("id")).apply(state);
    assertThatThrownBy(() -> admit(compute("id", "other"))).hasMessageContaining("storage node");
    assertThatThrownBy(() -> admit(compute("other", "name"))).hasMessageContaining("storage node");

    assertThat(state.members().storage()).containsExactly(storage);
    assertThat(Member.smallestHeap(state.members().all())).isEqualTo(100);
  }

  @Test
  void aReplacedComputeNodeHasLostItsName() {
    Member old = new Member("old", "x", "elsewhere:1", "", 1, 1, Member.Role.COMPUTE);
    admit(old);
    admit(compute("new", "x"));

    assertThat(state.members().departure(old)).as("its standing").contains(Standing.NAME_LOST);

    new ForgetComputeNodes(List.of("new")).apply(state);
    assertThat(new String(Wire.encode(state), StandardCharsets.ISO_8859_1))
        .doesNotContain("lostNames");
    assertThat(state.members().departure(old)).isEmpty();
  }
}
