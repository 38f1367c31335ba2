package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GridTest {
  @Test
  void aSmallClusterIsOneRow() {
    List<Peer> peers = peers(256);
    Grid grid = new Grid("n0007", peers, 256);
    assertThat(grid.neighbours()).hasSize(255);
    assertThat(peers).allMatch(peer -> grid.relaysTo(peer.member().address()).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 7, 10, 64, 101, 199})
  void everyMemberIsANeighbourOrANeighboursNeighbour(int size) {
    List<Peer> peers = peers(size);
    Map<String, Set<String>> neighbours = new TreeMap<>();
    peers.forEach(peer -> neighbours.put(id(peer), ids(new Grid(id(peer), peers, 0).neighbours())));
    neighbours.forEach(
        (self, near) -> {
          assertThat(near).hasSizeLessThan(2 * (int) Math.ceil(Math.sqrt(size)) - 1);
          Grid grid = new Grid(self, peers, 0);
          for (String other : neighbours.keySet()) {
            List<String> relays = grid.relaysTo(other);
            assertThat(relays.isEmpty()).isEqualTo(near.contains(other) || other.equals(self));
            assertThat(relays)
                .allMatch(relay -> near.contains(relay) && neighbours.get(relay).contains(other));
          }
        });
  }

  @Test
  void aThousandMembersShareTheRelayingAndSpareVotersAndGateways() {
    List<Peer> peers = peers(1000);
    Map<String, Integer> relayed = new TreeMap<>();
    int direct = 0;
    for (Peer self : peers) {
      Grid grid = new Grid(id(self), peers, 256);
      assertThat(grid.neighbours()).hasSizeLessThanOrEqualTo(62);
      for (Peer other : peers) {
        List<String> relays = grid.relaysTo(id(other));
        direct += relays.isEmpty() ? 1 : 0;
        relays.stream().limit(1).forEach(relay -> relayed.merge(relay, 1, Integer::sum));
      }
    }
    assertThat(direct).isLessThan(65 * peers.size());
    assertThat(relayed.values()).allMatch(pairs -> pairs < 1200);
    assertThat(relayed.keySet())
        .doesNotContainAnyElementsOf(ids(GatewaySelector.among(peers)))
        .doesNotContainAnyElementsOf(ids(peers.stream().filter(Peer::voter).toList()));
  }

  @Test
  void aMemberThatIsDownChangesOnlyTheWaysThroughIt() {
    List<Peer> peers = peers(16);
    List<Peer> after = new ArrayList<>(peers);
    after.set(6, new Peer(peers.get(6).member(), "", false, false, false, 0));
    Grid whole = new Grid("n0005", peers, 0);
    Grid holed = new Grid("n0005", after, 0);
    assertThat(whole.relaysTo("n0010")).containsExactly("n0006", "n0009");
    for (Peer other : peers) {
      assertThat(holed.relaysTo(id(other)))
          .isEqualTo(whole.relaysTo(id(other)).stream().filter(r -> !r.equals("n0006")).toList());
    }
  }

  @Test
  void onlyAMemberWithGatewaysLeavesTheVotersAlone() {
    List<Peer> peers = peers(400);
    String gateway = id(GatewaySelector.among(peers).getFirst());
    assertThat(ids(new Grid("n0005", peers).distantVoters())).containsOnly("n0000", "n0211");
    assertThat(new Grid(gateway, peers).distantVoters()).isEmpty();
    assertThat(new Grid("n0211", peers).distantVoters()).isEmpty();
    assertThat(new Grid("n0005", peers(100)).distantVoters()).isEmpty();
  }

  @Test
  void aSlowMemberRelaysNothing() {
    List<Peer> peers = new ArrayList<>(peers(16));
    peers.set(
        2,
        new Peer(
            peers.get(2).member(),
            "boot",
            true,
            false,
            false,
            0,
            null,
            Slowness.ANSWERS,
            peers.get(2).departure()));

    assertThat(new Grid("n0001", peers, 0).relaysTo("n0006")).containsExactly("n0005");
  }

  static List<Peer> peers(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            number -> {
              String name = "n%04d".formatted(number);
              Member member = new Member(name, name, name, "", 1, 1);
              return new Peer(member, "boot", true, number % 211 == 0, false, 0);
            })
        .toList();
  }

  private static String id(Peer peer) {
    return peer.member().id();
  }

  private static Set<String> ids(List<Peer> peers) {
    return peers.stream().map(GridTest::id).collect(Collectors.toSet());
  }
}
