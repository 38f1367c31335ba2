package org.evenmatch.durability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.durability.FleetState.ids;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.member.AdmitMember;
import org.evenmatch.metadata.member.RemoveDrained;
import org.junit.jupiter.api.Test;

class AssessSurvivalTest {
  private static final String SPREAD = "a1 a2 b1 b2 c1";
  private static final String CROWDED = "a1 a2 a3 b1 b2";

  private final FleetState fleet = new FleetState("a1 a2 a3 b1 b2 c1");

  @Test
  void aZoneThatIsBackCountsOnceItHasItsVoteAndItsCopies() {
    fleet.kill("c1");
    FileRef file = fleet.save(1, ids("a1 a2 b1"));
    assertThat(assess(CROWDED).losses()).isEqualTo(new Survival.Losses(2, 0));
    assertThat(assess(CROWDED).shortFiles()).isZero();
    assertThat(assess(CROWDED).unhealed()).contains("too few zones");

    fleet.down.clear();
    fleet.join("c1");
    assertThat(assess(CROWDED).unhealed()).contains("too many of the voters");
    assertThat(assess(SPREAD).unhealed()).isEqualTo("1 file is short of copies");

    fleet.report("c1", List.of(file.name()), List.of());
    assertThat(assess(SPREAD)).isEqualTo(new Survival(new Survival.Losses(2, 1), 0, "", List.of()));
  }

  @Test
  void filesThatNoHealingCanReachComeFirst() {
    fleet.save(1, ids("a3 b1 c1"));
    fleet.save(1, ids("a1 b1 c1"));
    fleet.kill("a3 b1 c1");
    assertThat(assess(SPREAD).unhealed()).startsWith("1 file is on no live node");
  }

  @Test
  void aLostFileAsksForNoNodeIfNoneIsDown() {
    fleet.save(1, ids("a3 b1 c1"));
    fleet.kill("a3 b1 c1");
    ids("a3 b1 c1").forEach(node -> RemoveDrained.remove(node, fleet.state));
    assertThat(assess(SPREAD).unhealed())
        .startsWith("1 file is on no node, although none is down;");
  }

  @Test
  void theFilesOfReplacedFoldersAreNotCalledLost() {
    fleet.save(1, ids("a3 b1 c1"));
    for (String name : ids("a3 b1 c1")) {
      String id = name + "-empty";
      new AdmitMember(new Member(id, name, name, name.substring(0, 1), 1, 1)).apply(fleet.state);
      fleet.report(id, List.of(), List.of());
    }

    assertThat(assess(SPREAD).unhealed())
        .contains("1 file is on no node", "not mounted")
        .doesNotContain("lost", "drop");
  }

  @Test
  void aZoneThatTheOperatorHasRemovedIsNotMissed() {
    fleet.kill("c1");
    RemoveDrained.remove("c1", fleet.state);
    assertThat(assess(CROWDED).healed()).isTrue();
  }

  @Test
  void aLostZoneIsMissedAlthoughAComputeNodeHasTakenItsNodesName() {
    fleet.kill("c1");
    new AdmitMember(new Member("spot", "c1", "c1", "c", 1, 1, Member.Role.COMPUTE))
        .apply(fleet.state);

    assertThat(assess(CROWDED).healed()).as("healed").isFalse();
    assertThat(assess(CROWDED).expired()).containsExactly("c1-c1");
  }

  @Test
  void threeZonesThatCannotLoseOneAreNotHealed() {
    String nodes = "a1 a2 a3 b1 c1";

    assertThat(assess(new FleetState(nodes), ids(nodes)).unhealed()).contains("too uneven");
  }

  @Test
  void theCountsAreThoseOfTryingEveryLoss() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<String> nodes = new ArrayList<>();
      for (int zones = random.nextInt(1, 8); nodes.size() < 8; ) {
        nodes.add(Character.toString('a' + random.nextInt(zones)) + nodes.size());
      }
      FleetState some = new FleetState(String.join(" ", nodes));
      some.down.addAll(nodes.subList(0, random.nextInt(3)));
      List<List<String>> files = new ArrayList<>();
      for (int i = random.nextInt(3); i > 0; i--) {
        Collections.shuffle(nodes, random);
        files.add(some.save(1, List.copyOf(nodes.subList(0, 3))).holders());
      }
      Collections.shuffle(nodes, random);
      List<String> voters = nodes.subList(0, 5);

      assertThat(assess(some, voters).losses())
          .as("seed %d", seed)
          .isEqualTo(
              new Survival.Losses(
                  survived(some, files, voters, node -> node.charAt(1) - '0'),
                  survived(some, files, voters, node -> node.charAt(0) - 'a')));
    }
  }

  /** One less than the fewest units whose loss takes a file or the voters' majority. */
  private static int survived(
      FleetState fleet, List<List<String>> files, List<String> voters, ToIntFunction<String> unit) {
    int fewest = Integer.MAX_VALUE;
    for (int units = 1; units < 256; units++) {
      int lost = units;
      Predicate<String> lives =
          it -> !fleet.down.contains(it) && ((lost >> unit.applyAsInt(it)) & 1) == 0;
      if (voters.stream().filter(lives).count() < 3
          || files.stream().anyMatch(holders -> holders.stream().noneMatch(lives))) {
        fewest = Math.min(fewest, Integer.bitCount(lost));
      }
    }
    return fewest - 1;
  }

  private Survival assess(String voters) {
    return assess(fleet, ids(voters));
  }

  private static Survival assess(FleetState fleet, List<String> voters) {
    return new AssessSurvival(
            fleet.peers().stream()
                .filter(Cluster.Peer::up)
                .collect(Collectors.toMap(peer -> peer.member().id(), Cluster.Peer::boot)),
            new Cluster.Votes(5, voters))
        .read(fleet.state);
  }
}
