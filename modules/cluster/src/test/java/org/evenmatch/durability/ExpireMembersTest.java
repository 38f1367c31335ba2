package org.evenmatch.durability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.durability.FleetState.ids;

import java.util.List;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable.Standing;
import org.evenmatch.metadata.file.ChangeCopies;
import org.evenmatch.metadata.member.AdmitMember;
import org.evenmatch.metadata.member.DrainMember;
import org.evenmatch.metadata.member.FinishDrain;
import org.evenmatch.metadata.member.RemoveDrained;
import org.junit.jupiter.api.Test;

class ExpireMembersTest {
  private final FleetState fleet = new FleetState("a1 a2 b1 b2 c1 c2");
  private final FileRef file = fleet.save(1, ids("a1 b1 c1"));
  private final List<String> names = List.of(file.name());

  @Test
  void aMemberStaysUntilItsFilesHaveAllCopiesInAllZones() {
    assertThat(fleet.kill("c1")).isEmpty();
    fleet.report("a2", names, List.of());
    assertThat(fleet.kill("c1")).isEmpty();
    fleet.report("c2", names, List.of());

    assertThat(fleet.kill("c1")).containsExactly("c1");
    assertThat(fleet.files().holders(file.name())).isEqualTo(ids("a1 b1 a2 c2"));
  }

  @Test
  void deadMembersDoNotCoverForEachOther() {
    ids("a2 b2 c2").forEach(node -> fleet.report(node, names, List.of()));
    assertThat(fleet.kill("a1 a2 b1 b2")).isEmpty();
  }

  @Test
  void aVoterStays() {
    Member voter = fleet.state.members().find("a2").orElseThrow();
    List<Peer> peers = List.of(new Peer(voter, "", false, true, false, 0));
    assertThat(ExpireMembers.of(fleet.state, peers, _ -> true).dead()).isEmpty();
  }

  @Test
  void nothingFromBeforeAnExpiryCountsDuringItOrAfterIt() {
    ChangeCopies first = new ChangeCopies("a2", 0, null, names, List.of(), List.of());
    ChangeCopies late = fleet.change("a2", names, List.of());
    fleet.kill("a2");
    fleet.state = Wire.decode(Wire.encode(fleet.state), ClusterState.class);

    assertThatThrownBy(() -> fleet.save(1, ids("a2 b1 c1"))).hasMessageContaining("is on 2 of");
    assertThat(List.of(first, late)).noneMatch(change -> change.apply(fleet.state).applied());
    assertThat(new AdmitMember(fleet.state.members().expired().getFirst()).apply(fleet.state))
        .isEqualTo(Standing.MEMBER);
    assertThat(List.of(first, late)).noneMatch(change -> change.apply(fleet.state).applied());
    assertThat(fleet.files().ledger("a2").boot()).as("its last audit").isEmpty();

    fleet.report("a2", names, List.of());
    assertThat(fleet.files().holders(file.name())).contains("a2");
  }

  @Test
  void anExpiredMemberCanStillBeDrainedRemovedOrReplaced() {
    fleet.kill("a2 b2 c2");
    ids("a2 b2").forEach(node -> new DrainMember(node, true).apply(fleet.state));
    new FinishDrain("b2").apply(fleet.state);
    fleet.join("a3");
    assertThat(new RemoveDrained("b2").apply(fleet.state)).isTrue();
    new AdmitMember(new Member("wiped", "c2", "c2", "c", 1, 1)).apply(fleet.state);

    assertThat(ids("a2 b2 c2").stream().map(fleet::join))
        .containsExactly(Standing.MEMBER, Standing.REMOVED, Standing.REPLACED);
    assertThat(fleet.state.members().draining("a2")).isTrue();
    assertThat(fleet.state.members().expired()).isEmpty();
  }

  @Test
  void aNewComputeNodeMayTakeAnExpiredName() {
    fleet.kill("a2");
    Member spot = new Member("new", "a2", "a2", "a", 1, 1, Member.Role.COMPUTE);
    assertThat(new AdmitMember(spot).apply(fleet.state)).isEqualTo(Standing.MEMBER);
  }

  @Test
  void churnDoesNotGrowTheStateForEver() {
    int[] bytes = new int[2];
    for (int round = 0; round < 2; round++) {
      for (int i = 1000; i < 2100; i++) {
        fleet.join("a" + round + i);
        fleet.kill("a" + round + i);
      }
      bytes[round] = Wire.encode(fleet.state).length;
    }
    assertThat(bytes[1]).isEqualTo(bytes[0]);
    assertThat(fleet.join("a01000")).isEqualTo(Standing.MEMBER);
  }
}
