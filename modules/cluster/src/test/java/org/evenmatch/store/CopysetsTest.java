package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.GatewaySelector;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;

class CopysetsTest {
  @Test
  void aThousandNodesHaveFewSetsAndEqualShares() {
    List<List<String>> sets = sets(members(1000, 1));
    assertThat(sets).hasSize(1000 * 4).allMatch(set -> Set.copyOf(set).size() == 3);
    Map<String, Long> shares =
        sets.stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    assertThat(shares.values()).containsOnly(3L * 4);
  }

  @Test
  void aQuarterOfAMiddlingClusterSharesFilesWithEachNode() {
    List<List<String>> sets = sets(members(200, 1));
    assertThat(sets.stream().filter(set -> set.contains("0")).flatMap(List::stream).distinct())
        .hasSizeGreaterThan(50);
  }

  @Test
  void copiesAreInAsManyZonesAsThereAre() {
    for (int zones = 1; zones <= 5; zones++) {
      int count = zones;
      for (List<String> set : sets(members(41, zones))) {
        assertThat(set.stream().map(id -> Integer.parseInt(id) % count).distinct())
            .hasSize(Math.min(3, zones));
      }
    }
  }

  @Test
  void aNewNodeChangesOnlyTheSetsBesideIt() {
    List<List<String>> kept = new ArrayList<>(sets(members(200, 1)));
    kept.retainAll(new HashSet<>(sets(members(201, 1))));
    assertThat(kept).hasSize((200 - 2) * 16);
  }

  @Test
  void votersAndGatewaysOfALargeClusterGetCopiesOnlyAsALastResort() {
    List<Member> members = members(300, 1);
    List<Peer> peers =
        members.stream().map(m -> new Peer(m, "", true, m.id().length() == 1, false, 0)).toList();
    Set<String> spared = GatewaySelector.withVoters(peers);
    Copysets copysets = new Copysets(members).updated(peers);
    assertThat(spared).hasSize(10 + 3);
    assertThat(sets(members, copysets).stream().flatMap(List::stream).distinct())
        .hasSize(300 - spared.size())
        .doesNotContainAnyElementsOf(spared);
    assertThat(IntStream.range(0, 300).mapToObj(copysets::start))
        .doesNotContainAnyElementsOf(spared);
    assertThat(copysets.next("20", 0, List.of(), spared::contains)).isPresent();
  }

  @Test
  void zonesComeBeforeSparing() {
    List<Member> members = new ArrayList<>(members(20, 2));
    members.add(new Member("voter", "voter", "", "third", 1, 0));
    assertThat(sets(members, new Copysets(members, Set.of("voter"))))
        .allMatch(set -> set.contains("voter"));
  }

  private static List<Member> members(int count, int zones) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Member("" + i, "node" + i, "", "zone" + i % zones, 1, 0))
        .toList();
  }

  private static List<List<String>> sets(List<Member> members) {
    return sets(members, new Copysets(members));
  }

  private static List<List<String>> sets(List<Member> members, Copysets copysets) {
    List<List<String>> sets = new ArrayList<>();
    for (Member member : members) {
      for (int ring = 0; ring < copysets.rings(); ring++) {
        List<String> set = new ArrayList<>();
        while (set.size() < 3) {
          set.add(copysets.next(member.id(), ring, set, _ -> true).orElseThrow());
        }
        sets.add(set);
      }
    }
    return sets;
  }
}
