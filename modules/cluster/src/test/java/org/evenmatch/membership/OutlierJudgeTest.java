package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.membership.SimulatedMembers.FOREVER;

import java.util.stream.IntStream;
import org.evenmatch.membership.Vitals.Readings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OutlierJudgeTest {
  private static final Readings SLOW_SYNCS = new Readings(1000, 0, 0);

  @ParameterizedTest
  @CsvSource({
    "5, 0, 1000, 0, 0, SYNCS",
    "3, 2, 0, 300, 0, READS",
    "7, 6, 300, 300, 300, ANSWERS",
    "1000, 0, 150, 0, 0, SYNCS"
  })
  void anOutlierIsAvoidedButUpUntilItRecovers(
      int members, int victim, int sync, int read, int pause, Slowness what) {
    SimulatedMembers cluster = calm(members, members);
    cluster.node(victim).readings = new Readings(sync, read, pause);
    assertThat(cluster.timeUntil(() -> cluster.peer(victim).avoided())).isLessThan(5100);
    cluster.run(20_000);
    assertThat(cluster.peer(victim).slow()).isEqualTo(what);

    cluster.node(victim).readings = Readings.SOUND;
    assertThat(cluster.timeUntil(() -> cluster.peer(victim).preferred())).isBetween(2500L, 8000L);
    assertThat(cluster.everAvoided).containsExactly(victim);
    assertThat(cluster.everDown).isEmpty();
  }

  @Test
  void twoOfFiveMayBeSlowButNotThree() {
    for (int count = 2; count <= 3; count++) {
      SimulatedMembers cluster = calm(5, 5);
      IntStream.range(0, count).forEach(i -> cluster.node(i).readings = SLOW_SYNCS);
      cluster.run(30_000);
      assertThat(cluster.everAvoided).hasSize(count == 2 ? 2 : 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 5", "30, 30", "30, 5"})
  void unevenOverloadOfAllStorageNodesMakesNobodySlow(int members, int storage) {
    SimulatedMembers cluster = calm(members, storage);
    for (int second = 0; second < 600; second++) {
      boolean loaded = second / 40 % 2 == 0;
      for (int i = 0; i < storage; i++) {
        int sync = loaded ? cluster.random.nextInt(100, 2000) : 5;
        cluster.node(i).readings = new Readings(sync, sync / 4, sync / 5);
      }
      cluster.run(1000);
    }
    assertThat(cluster.everAvoided).isEmpty();
  }

  @Test
  void aBriefHitchAndASmallDifferencePass() {
    SimulatedMembers cluster = calm(5, 5);
    cluster.node(1).readings = new Readings(90, 40, 90);
    cluster.node(2).readings = SLOW_SYNCS;
    cluster.run(1500);
    cluster.node(2).readings = Readings.SOUND;
    cluster.run(30_000);
    assertThat(cluster.everAvoided).isEmpty();
  }

  @Test
  void aNodeThatIsSlowWheneverItGetsWorkIsTriedEverMoreSeldom() {
    SimulatedMembers cluster = calm(5, 5);
    int returns = 0;
    boolean avoided = false;
    while (cluster.now < 900_000) {
      returns += avoided && !cluster.peer(3).avoided() ? 1 : 0;
      avoided = cluster.peer(3).avoided();
      cluster.node(3).readings = avoided ? Readings.SOUND : SLOW_SYNCS;
      cluster.run(100);
    }
    assertThat(returns).isBetween(5, 8);
  }

  @Test
  void aSilentMemberIsAvoidedLongBeforeItIsDown() {
    SimulatedMembers cluster = calm(7, 7);
    cluster.pause(5, FOREVER);
    assertThat(cluster.timeUntil(() -> cluster.peer(5).avoided())).isLessThan(2600);
    assertThat(cluster.peer(5).slow()).isEqualTo(Slowness.ANSWERS);
    assertThat(cluster.up(5)).isTrue();
  }

  @Test
  void membersThatAreAllLateAreNotAvoided() {
    SimulatedMembers cluster = calm(9, 9);
    for (int round = 0; round < 20; round++) {
      IntStream.range(1, 9).forEach(i -> cluster.pause(i, cluster.random.nextLong(3000, 6000)));
      cluster.run(8000);
    }
    assertThat(cluster.everAvoided).isEmpty();
  }

  private static SimulatedMembers calm(int members, int storage) {
    SimulatedMembers cluster = new SimulatedMembers(members, 0, storage);
    cluster.run(10_000);
    return cluster;
  }
}
