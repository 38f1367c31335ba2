package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.membership.SimulatedMembers.FOREVER;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.membership.Address.Reach;
import org.evenmatch.membership.MembershipTracker.Contact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FailureDetectorTest {
  @ParameterizedTest
  @CsvSource({"7, 1500, 6200", "1000, 4100, 10500"})
  void killedAndPausedMembersAreDownInTime(int members, long killed, long paused) {
    SimulatedMembers cluster = calm(members);
    cluster.kill(5);
    cluster.pause(6, 20_000);
    long first = cluster.timeUntil(() -> !cluster.up(5));
    assertThat(first).isLessThan(killed);
    assertThat(first + cluster.timeUntil(() -> !cluster.up(6))).isBetween(5000L, paused);
    cluster.run(20_000);
    assertThat(cluster.down()).containsExactly(5);
    assertThat(cluster.everDown).containsExactly(5, 6);
  }

  @Test
  void aCalmLeaderChecksOnlyTheVoters() {
    SimulatedMembers cluster = calm(1000);
    cluster.run(60_000);
    assertThat(cluster.checked).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void aLateMemberBehindATunnelThatOpensSlowlyStaysUp() {
    SimulatedMembers cluster = calm(1000);
    cluster.pause(372, 6000);
    cluster.node(372).port = Reach.SILENT;
    cluster.run(15_000);
    cluster.node(372).port = Reach.ACCEPTS;
    cluster.run(30_000);
    assertThat(cluster.everDown).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 100, 1000})
  void aPausedLeaderBlamesNobody(int members) {
    SimulatedMembers cluster = calm(members);
    IntStream.range(1, 7).forEach(i -> cluster.cut(i, 0));
    cluster.pause(0, 60_000);
    cluster.run(60_100);
    IntStream.range(1, 7).forEach(i -> cluster.node(i).unreachedSince.clear());
    cluster.run(30_000);
    assertThat(cluster.everDown).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void membersBehindAStarvedGatewayStayUp(int behind) {
    SimulatedMembers cluster = calm(1000);
    IntStream.range(0, behind).forEach(i -> cluster.node(100 + i).sendsHeartbeats = false);
    cluster.run(20_000);
    IntStream.range(0, behind).forEach(i -> cluster.node(100 + i).sendsHeartbeats = true);
    cluster.run(10_000);
    assertThat(cluster.everDown).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1000})
  void aStarvedClusterLosesOnlyItsDeadMember(int members) {
    SimulatedMembers cluster = calm(members);
    for (int second = 0; second < 120; second++) {
      for (int i = 0; i < members / 20; i++) {
        int victim = cluster.random.nextInt(6, members);
        if (cluster.node(victim).pausedUntil < cluster.now - 3000) {
          cluster.pause(victim, cluster.random.nextLong(15_000));
        }
      }
      cluster.run(1000);
      if (second == 60) {
        cluster.pause(5, FOREVER);
      }
    }
    assertThat(cluster.everDown).containsExactly(5);
  }

  @Test
  void aLostProbeThatABusyLeaderDoesNotRepeatProvesNothing() {
    SimulatedMembers cluster = calm(1000);
    for (int round = 0; round < 20; round++) {
      for (int i = 5; i < 1000; i++) {
        cluster.pause(i, 5000);
        cluster.node(i).port = round == 0 ? Reach.SILENT : Reach.ACCEPTS;
      }
      cluster.run(5100);
    }
    assertThat(cluster.everDown).isEmpty();
  }

  @Test
  void timeoutEndsWithTheLoad() {
    SimulatedMembers cluster = calm(9);
    IntStream.range(1, 9).forEach(i -> cluster.pause(i, 15_000));
    cluster.run(50_000);
    assertThat(cluster.everDown).isEmpty();
    cluster.pause(5, FOREVER);
    assertThat(cluster.timeUntil(() -> !cluster.up(5))).isLessThan(6200);
  }

  @Test
  void membersThatAreAllStarvedForHalfAMinuteCountAsDown() {
    SimulatedMembers cluster = calm(9);
    IntStream.range(1, 9).forEach(i -> cluster.pause(i, 30_000));
    cluster.run(40_000);
    assertThat(cluster.everDown).hasSize(8);
  }

  @Test
  void aDeadLinkIsFoundThoughOverloadKeepsItsEndsLate() {
    SimulatedMembers cluster = calm(7);
    cluster.cut(5, 6);
    cluster.cut(6, 5);
    for (int round = 0; round < 30; round++) {
      IntStream.range(1, 7).forEach(i -> cluster.pause(i, 5000));
      cluster.run(10_000);
    }
    assertThat(cluster.everDown).as("ends taken for down").isNotEmpty();
  }

  @Test
  void aLeaderAThirdOfASecondFromAllOthersIsNotInDoubt() {
    SimulatedMembers cluster = calm(7);
    IntStream.range(1, 7).forEach(i -> cluster.node(i).roundTrip = 300);
    cluster.run(60_000);
    assertThat(cluster.contact(1)).isNotEqualTo(Contact.SLOW);
  }

  @ParameterizedTest
  @CsvSource({"45, 3000, 6200", "1000, 200, 11000"})
  void computeNodesThatKeepVanishingDoNotPassForOverload(int members, long gap, long limit) {
    SimulatedMembers cluster = new SimulatedMembers(members, 0, 5);
    cluster.run(25_000);
    long start = cluster.now;
    for (int i = 0; i < Math.min(members / 3, 100); i++) {
      cluster.pause(5 + i, FOREVER);
      cluster.run(gap);
      int due = (int) Math.floorDiv(cluster.now - start - limit, gap);
      assertThat(IntStream.rangeClosed(0, due).filter(k -> cluster.up(5 + k))).isEmpty();
    }
  }

  @Test
  void aQuarterOfTheComputeNodesIsFoundAsSoonAsOne() {
    SimulatedMembers cluster = new SimulatedMembers(29, 0, 5);
    cluster.run(25_000);
    IntStream.range(5, 11).forEach(i -> cluster.pause(i, FOREVER));
    assertThat(cluster.timeUntil(() -> cluster.down().size() == 6)).isLessThan(6300);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void aMemberKilledWithTheLastLeaderIsDownAtOnce(int other) {
    SimulatedMembers cluster = new SimulatedMembers(7, 1);
    IntStream.of(1, other).forEach(cluster::kill);
    assertThat(cluster.timeUntil(() -> cluster.down().size() == 2)).isLessThan(500);
  }

  @Test
  void aLostZoneIsFoundAllTheSame() {
    SimulatedMembers cluster = calm(1000);
    for (int i = 700; i < 1000; i++) {
      cluster.pause(i, FOREVER);
      cluster.node(i).port = Reach.SILENT;
    }
    cluster.run(45_000);
    assertThat(cluster.down()).hasSize(300).allMatch(i -> i >= 700);
  }

  @Test
  void reportsAboutAMemberThatWasAwayCountAgainstNobody() {
    SimulatedMembers cluster = calm(1000);
    cluster.pause(372, 16_000);
    for (int reporter = 361; reporter < 371; reporter++) {
      cluster.cut(reporter, 372);
      cluster.run(1000);
    }
    // The reports outlast the pause by as long again, as TCP backs off.
    cluster.run(22_000);
    assertThat(cluster.down()).isEmpty();
    IntStream.range(361, 371).forEach(i -> cluster.node(i).unreachedSince.clear());
    cluster.run(30_000);
    assertThat(cluster.everDown).containsExactly(372);
  }

  @Test
  void theFirstOfManyReportersIsNotBlamed() {
    SimulatedMembers cluster = calm(1000);
    cluster.cut(361, 372);
    cluster.run(10_000);
    cluster.cut(43, 372);
    cluster.run(40_000);
    assertThat(cluster.everDown).containsExactly(372);
  }

  @Test
  void reportsAboutDeadMembersDoNotWeighOnTheReporter() {
    SimulatedMembers cluster = calm(9);
    IntStream.of(7, 8).forEach(cluster::kill);
    IntStream.of(6, 7, 8).forEach(to -> cluster.cut(5, to));
    cluster.cut(4, 6);
    cluster.run(20_000);
    assertThat(cluster.everDown).containsExactly(6, 7, 8);
  }

  @Test
  void theMemberAtBothDeadLinksIsOutUntilTheyHealEvenWhileLate() {
    SimulatedMembers cluster = calm(7);
    cluster.cut(5, 1);
    cluster.cut(2, 5);
    assertThat(cluster.timeUntil(() -> !cluster.up(5))).isBetween(4000L, 5100L);
    cluster.node(2).unreachedSince.clear();
    cluster.pause(5, 10_000);
    assertThat(cluster.timeUntil(() -> cluster.up(5))).isEqualTo(60_000);
    cluster.node(5).unreachedSince.clear();
    assertThat(cluster.timeUntil(() -> cluster.up(5))).isLessThan(1100);
    assertThat(cluster.everDown).containsExactly(5);
  }

  @Test
  void theMemberAtBothDeadLinksIsOutThoughOneWasJudgedFirst() {
    SimulatedMembers cluster = calm(5);
    for (int other : List.of(1, 4)) {
      cluster.cut(other, 3);
      cluster.run(10_000);
    }
    assertThat(cluster.down()).containsExactly(3);
  }

  @Test
  void threeMembersThatAreCutFromEachOtherDoNotTakeTurns() {
    SimulatedMembers cluster = calm(7);
    cluster.cut(1, 3);
    cluster.cut(2, 3);
    cluster.cut(1, 2);
    cluster.run(10_000);
    List<Integer> down = cluster.down();
    assertThat(down).hasSize(2);
    assertThat(cluster.timeUntil(() -> !cluster.down().equals(down))).isEqualTo(60_000);
  }

  @Test
  void computeNodesThatCannotReachAStorageNodeCostNoCopies() {
    SimulatedMembers cluster = new SimulatedMembers(9, 0, 5);
    cluster.run(10_000);
    IntStream.range(5, 9).forEach(compute -> cluster.cut(compute, 3));
    cluster.run(20_000);
    assertThat(cluster.everDown).containsExactly(5, 6, 7, 8);
  }

  @Test
  void oneComplaintDoesNotCostAGateway() {
    SimulatedMembers cluster = calm(7);
    cluster.cut(6, 5);
    cluster.run(10_000);
    assertThat(cluster.everDown).containsExactly(6);
  }

  @Test
  void aLeaderThatMostVotersCannotReachBlamesNobody() {
    SimulatedMembers cluster = calm(7);
    IntStream.range(1, 7).forEach(i -> cluster.cut(i, 0));
    cluster.run(10_000);
    assertThat(cluster.everDown).isEmpty();
    assertThat(cluster.contact(1)).isEqualTo(Contact.LOST);
  }

  @Test
  void theLeaderAndEnoughOthersStay() {
    SimulatedMembers cluster = calm(7);
    IntStream.range(1, 7).forEach(i -> IntStream.range(1, 7).forEach(j -> cluster.cut(i, j)));
    cluster.run(10_000);
    assertThat(cluster.down()).hasSize(4).doesNotContain(0);
    cluster.kill(IntStream.range(1, 7).filter(cluster::up).findAny().orElseThrow());
    cluster.run(3000);
    assertThat(cluster.down()).hasSize(4);
  }

  @Test
  void aMemberMustBothCallAndBeCalled() {
    SimulatedMembers cluster = calm(7);
    cluster.node(3).sendsHeartbeats = false;
    cluster.node(6).port = Reach.SILENT;
    cluster.run(10_500);
    assertThat(cluster.down()).containsExactly(3, 6);
    assertThat(IntStream.of(3, 6).mapToObj(cluster::contact)).containsOnly(Contact.LOST);
    cluster.node(3).sendsHeartbeats = true;
    cluster.node(6).port = Reach.ACCEPTS;
    assertThat(cluster.timeUntil(() -> cluster.down().isEmpty())).isLessThan(1500);
  }

  @ParameterizedTest
  @CsvSource({
    "300, true, true",
    "700, false, true",
    "700, true, false",
    "1100, false, false",
    "2500, false, false"
  })
  void aSlowLinkIsLeftOutUnlessItMayBeFull(long roundTrip, boolean quiet, boolean stays) {
    SimulatedMembers cluster = calm(7);
    cluster.node(6).roundTrip = roundTrip;
    cluster.node(6).quiet = quiet;
    cluster.run(8000);
    cluster.node(6).quiet = false;
    assertThat(cluster.timeUntil(() -> cluster.up(6) != stays)).isEqualTo(60_000);
    assertThat(cluster.contact(6)).isNotEqualTo(Contact.LOST);
  }

  @Test
  void ifMostAreSlowAllStay() {
    SimulatedMembers cluster = calm(7);
    IntStream.range(1, 7).forEach(i -> cluster.node(i).roundTrip = 1100);
    cluster.run(60_000);
    assertThat(cluster.everDown).isEmpty();
    assertThat(cluster.contact(1)).isEqualTo(Contact.SLOW);
  }

  @ParameterizedTest
  @CsvSource({"7, 1600", "1000, 3600"})
  void theLastLeaderHasLittleTimeToAnswer(int members, long limit) {
    SimulatedMembers lost = new SimulatedMembers(members, 1);
    lost.pause(1, FOREVER);
    assertThat(lost.timeUntil(() -> !lost.up(1))).isLessThan(limit);

    SimulatedMembers slow = new SimulatedMembers(members, 1);
    slow.node(1).roundTrip = 1100;
    slow.run(2000);
    assertThat(slow.timeUntil(() -> slow.up(1))).isEqualTo(60_000);

    SimulatedMembers handedOver = new SimulatedMembers(members, 1);
    handedOver.run(20_000);
    assertThat(handedOver.everDown).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"7, 2000", "1000, 5100"})
  void aMemberLostWithTheLastLeaderIsDownSoonAfterTheOthersHaveReported(int members, long limit) {
    SimulatedMembers cluster = new SimulatedMembers(members, 1);
    IntStream.of(1, 6).forEach(i -> cluster.pause(i, FOREVER));
    assertThat(cluster.timeUntil(() -> !cluster.up(6))).isLessThan(limit);

    SimulatedMembers slow = new SimulatedMembers(members, 1);
    IntStream.range(2, members).forEach(i -> slow.pause(i, 8000 + slow.random.nextLong(400)));
    slow.run(30_000);
    assertThat(slow.everDown).isEmpty();
  }

  @Test
  void aMemberIsDownForAsLongAsItsDiskFails() {
    SimulatedMembers cluster = calm(7);
    cluster.node(5).diskFault = "fails";
    assertThat(cluster.timeUntil(() -> !cluster.up(5))).isLessThan(1100);
    cluster.run(20_000);
    assertThat(cluster.down()).containsExactly(5);
    cluster.node(5).diskFault = "";
    assertThat(cluster.timeUntil(() -> cluster.up(5))).isLessThan(1100);
  }

  private static SimulatedMembers calm(int members) {
    SimulatedMembers cluster = new SimulatedMembers(members);
    cluster.run(25_000);
    return cluster;
  }
}
