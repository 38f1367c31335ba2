package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.base.Failure.Kind.BAD_INPUT;
import static org.evenmatch.base.Failure.Kind.NOT_NOW;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.legacy.RemoveMember;
import org.evenmatch.metadata.member.AdmitMember;
import org.evenmatch.metadata.member.DrainMember;
import org.evenmatch.rpc.LoopbackRpc;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MembershipTrackerTest {
  private static final Hello HELLO = Hello.of("abc");
  private static final int MEMBERS = 300;

  private final FakeCluster cluster = new FakeCluster(2);
  private final List<Peer> peers = new ArrayList<>();
  private DataFolder folder;
  private MemberView inherited;
  private Metadata log;
  private MembershipTracker tracker;

  @BeforeEach
  void takeOver(@TempDir Path dir) {
    CompletableFuture<Leadership> leadership = new CompletableFuture<>();
    for (int i = 0; i < MEMBERS; i++) {
      peers.add(cluster.add("host" + i).self());
    }
    Cluster leader = cluster.add("host0");
    leader.whileLeading("test", leadership::complete);
    log = leader.metadata();
    inherited = new MemberView(peers);
    folder = DataFolder.open(dir);
    LeaderClient link = new LeaderClient(new LoopbackRpc.Network().node("host0:1"), folder);
    LeaderRef self = new LeaderRef(1, 2, "host0:1");
    tracker =
        new MembershipTracker(
            leadership.join(),
            self,
            HELLO,
            link,
            () -> Set.of("host0"),
            inherited,
            (_, _) -> Address.Reach.ACCEPTS);
  }

  @AfterEach
  void close() {
    folder.close();
    cluster.close();
  }

  @Test
  void newLeaderKeepsEveryoneUpAndSendsOnlyWhatChanged() {
    HeartbeatRequest.Answer known =
        answer(heartbeat(peers.get(1).member(), HELLO, inherited.digest()));
    HeartbeatRequest.Answer unknown = answer(heartbeat(peers.get(1).member(), HELLO, 42));

    assertThat(tracker.view().peers()).hasSize(MEMBERS).allMatch(Peer::up);
    assertThat(known.whole()).isFalse();
    assertThat(known.difference().length).isLessThan(unknown.difference().length / 10);
    assertThat(inherited.plus(known.difference()).peers()).isEqualTo(tracker.view().peers());
    assertThat(MemberView.EMPTY.plus(unknown.difference()).digest())
        .isEqualTo(tracker.view().digest());
  }

  @Test
  void nameOfALiveNodeCannotBeTakenFromElsewhere() {
    Member impostor = new Member("other", "host1", "elsewhere:1", "", 1, 1);

    assertThatThrownBy(() -> answer(heartbeat(impostor, HELLO, 0))).hasMessageContaining("in use");
  }

  @Test
  void cloneOfALiveNodesFolderCannotJoinUnderAnotherName() {
    Member clone = new Member(peers.get(1).member().id(), "clone", "elsewhere:1", "", 1, 1);

    // The first of the original's heartbeats may have been on its way when its process ended.
    for (Failure.Kind kind : List.of(NOT_NOW, NOT_NOW, BAD_INPUT)) {
      assertRefusedAsACopy(clone, kind);
      answer(heartbeat(peers.get(1).member(), HELLO, 0));
    }
  }

  @Test
  void movedNodeWaitsWhileItsOldAddressIsSilent() {
    answer(heartbeat(peers.get(1).member(), HELLO, 0));
    Member moved = new Member(peers.get(1).member().id(), "moved", "elsewhere:1", "", 1, 1);

    for (int attempt = 0; attempt < 5; attempt++) {
      assertRefusedAsACopy(moved, NOT_NOW);
    }
  }

  private void assertRefusedAsACopy(Member member, Failure.Kind kind) {
    assertThatThrownBy(() -> answer(heartbeat(member, HELLO, 0)))
        .hasMessageContaining("a copy")
        .isInstanceOfSatisfying(Failure.class, it -> assertThat(it.kind()).isEqualTo(kind));
  }

  @Test
  void wipedNodeReplacesItsFormerSelfForGood() {
    answer(heartbeat(new Member("wiped", "host1", "host1:1", "", 1, 1), HELLO, 0));
    tracker.tick();

    assertThat(answer(heartbeat(peers.get(1).member(), HELLO, 0)).standing())
        .isEqualTo(MemberTable.Standing.REPLACED);
  }

  @Test
  void replacedMachineDoesNotTakeItsNameBack() {
    Member old = new Member("old", "x", "old:1", "", 1, 1);
    log.submit(new AdmitMember(old));
    log.submit(new AdmitMember(new Member("new", "x", "new:1", "", 1, 1)));

    assertThat(answer(heartbeat(old, HELLO, 0)).standing())
        .isEqualTo(MemberTable.Standing.NAME_LOST);
    assertThat(answer(heartbeat(old.renamed("old", "y"), HELLO, 0)).standing())
        .isEqualTo(MemberTable.Standing.REPLACED);
  }

  @Test
  void earlierFolderOfARemovedNodeNeedsAnotherName() {
    Member old = new Member("old", "x", "x:1", "", 1, 1);
    log.submit(new AdmitMember(old));
    log.submit(new AdmitMember(old.renamed("new", "x")));
    log.submit(new RemoveMember("new"));

    assertThat(answer(heartbeat(old, HELLO, 0)).standing())
        .isEqualTo(MemberTable.Standing.NAME_LOST);
    assertThat(answer(heartbeat(old.renamed("old", "y"), HELLO, 0)).standing())
        .isEqualTo(MemberTable.Standing.REPLACED);
  }

  @Test
  void memberThatTakesAnothersNameLeavesItAMember() {
    // One address for both, so that neither is taken for running elsewhere.
    answer(heartbeat(new Member("first", "x", "x:1", "", 1, 1), HELLO, 0));
    answer(heartbeat(new Member("second", "y", "x:1", "", 1, 1), HELLO, 0));
    for (Member swapped :
        List.of(
            new Member("first", "y", "x:1", "", 1, 1),
            new Member("second", "x", "x:1", "", 1, 1))) {
      assertThat(answer(heartbeat(swapped, HELLO, 0)).standing())
          .isEqualTo(MemberTable.Standing.MEMBER);
    }
  }

  @Test
  void aForgottenComputeNodeGoesOnDraining() {
    Member spot = new Member("spot", "spot", "spot:1", "", 1, 1, Member.Role.COMPUTE);

    answer(
        new HeartbeatRequest(
            HELLO,
            spot,
            "",
            false,
            "boot",
            true,
            Phase.READY,
            false,
            true,
            1,
            "",
            Vitals.Readings.SOUND,
            Map.of(),
            "",
            true,
            true,
            0));

    boolean draining = cluster.read(state -> state.members().draining("spot"));
    assertThat(draining).isTrue();
  }

  @Test
  void aMoveEndsNeitherADrainNorARemoval() {
    Member old = new Member("old", "x", "x:1", "", 1, 1);
    log.submit(new AdmitMember(old));
    log.submit(new DrainMember("old", true));

    assertThat(onReturn(old.renamed("new", "x"), "old")).isEqualTo(MemberTable.Standing.MEMBER);
    boolean draining = cluster.read(state -> state.members().draining("new"));
    assertThat(draining).isTrue();

    log.submit(new RemoveMember("new"));
    assertThat(onReturn(old.renamed("newer", "x"), "new")).isEqualTo(MemberTable.Standing.REMOVED);
  }

  @Test
  void aForgottenComputeNodeGivesUpItsNameOnceItsSuccessorProvesAlive() {
    Member old = new Member("old", "x", "old:1", "", 1, 1, Member.Role.COMPUTE);
    Member successor = new Member("new", "x", "new:1", "", 1, 1, Member.Role.COMPUTE);
    onReturn(successor, "");
    assertThatThrownBy(() -> onReturn(old, "")).hasMessageContaining("in use");

    onReturn(successor, "");
    onReturn(successor, "");

    assertThat(onReturn(old, "")).isEqualTo(MemberTable.Standing.NAME_LOST);
    assertThatThrownBy(() -> answer(heartbeat(old.renamed("empty", "x"), HELLO, 0)))
        .hasMessageContaining("in use");
  }

  private MemberTable.Standing onReturn(Member member, String from) {
    return answer(
            new HeartbeatRequest(
                HELLO,
                member,
                from,
                true,
                "boot",
                true,
                Phase.READY,
                false,
                false,
                1,
                "",
                Vitals.Readings.SOUND,
                Map.of(),
                "",
                true,
                true,
                0))
        .standing();
  }

  @Test
  void otherReleasesAndClustersAreRefused() {
    Member member = peers.get(1).member();
    Hello newer = new Hello("abc", Hello.FORMAT, Hello.SCORING + 1);

    assertThatThrownBy(() -> answer(heartbeat(member, newer, 0)))
        .hasMessageContaining("same release");
    assertThatThrownBy(() -> answer(heartbeat(member, Hello.of("def"), 0)))
        .hasMessageContaining("cluster def");
  }

  private HeartbeatRequest.Answer answer(HeartbeatRequest heartbeat) {
    return Threads.get(tracker.heartbeat(heartbeat));
  }

  private static HeartbeatRequest heartbeat(Member member, Hello hello, long view) {
    return new HeartbeatRequest(
        hello,
        member,
        "",
        false,
        "boot",
        true,
        Phase.READY,
        false,
        false,
        1,
        "",
        Vitals.Readings.SOUND,
        Map.of(),
        "",
        true,
        false,
        view);
  }
}
