package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;

final class GatewaySelectorTest {
  @Test
  void smallClusterCallsItsLeaderDirectly() {
    assertThat(GatewaySelector.of("id150", peers(199, Set.of()))).isEmpty();
    assertThat(GatewaySelector.among(peers(199, Set.of()))).isEmpty();
  }

  @Test
  void largeClusterSpreadsOverGatewaysThatDoNotVote() {
    List<Peer> peers = peers(1000, Set.of());
    List<Peer> gateways = GatewaySelector.among(peers);
    assertThat(gateways).hasSize(10).noneMatch(Peer::voter);

    Map<String, Integer> callers = new HashMap<>();
    for (Peer peer : peers) {
      List<String> choices = GatewaySelector.of(peer.member().id(), peers);
      boolean direct = peer.voter() || gateways.contains(peer) || peers.indexOf(peer) < 80;
      assertThat(choices).hasSize(direct ? 0 : 3);
      choices.stream().limit(1).forEach(first -> callers.merge(first, 1, Integer::sum));
    }
    assertThat(callers.values()).hasSize(10).allMatch(count -> count < 125);
  }

  @Test
  void deadGatewayIsReplacedAndTheOthersStay() {
    List<Peer> before = GatewaySelector.among(peers(1000, Set.of()));
    assertThat(GatewaySelector.among(peers(1000, Set.of(before.getFirst().member().id()))))
        .hasSize(10)
        .allMatch(Peer::up)
        .containsAll(before.subList(1, 10));
  }

  @Test
  void routeTriesEachGatewayAndThenNone() {
    LeaderRoute second = LeaderRoute.DIRECT.among(List.of("a", "b")).next();
    assertThat(second.gateway()).contains("b");
    assertThat(second.renewed().gateway()).contains("b");
    assertThat(second.among(List.of("c", "a", "b")).gateway()).contains("b");
    assertThat(second.among(List.of("c", "a")).gateway()).contains("c");
    assertThat(second.next().gateway()).isEmpty();
    assertThat(second.next().renewed().gateway()).contains("a");
    assertThat(second.next().next().gateway()).contains("a");
  }

  @Test
  void detoursSlowDownUntilAnAnswerComes() {
    long milli = 1_000_000;
    RouteBackoff backoff = new RouteBackoff(new Random(1), 0);
    List<Long> times =
        LongStream.rangeClosed(0, 22_000)
            .filter(t -> backoff.due(true, t * milli))
            .boxed()
            .toList();
    assertThat(times).containsExactly(1500L, 3000L, 6000L, 9000L, 15_000L, 21_000L);
    assertThat(backoff.due(false, 23_000 * milli)).isFalse();
    assertThat(backoff.due(true, 23_001 * milli)).isTrue();
  }

  @Test
  void slowLeaderDrawsFewNodesAtFirstButNoneIsKeptFromItForEver() {
    assertThat(goingDirect(1000, 3, true)).isBetween(30L, 70L);
    assertThat(goingDirect(1000, 6, true)).isBetween(70L, 130L);
    assertThat(goingDirect(1000, 18, true)).isEqualTo(1000);
    assertThat(goingDirect(50, 1, true)).isEqualTo(50);
  }

  @Test
  void nodeGoesDirectOnceAllItsGatewaysWereSilent() {
    assertThat(goingDirect(1000, 2, false)).isBetween(30L, 70L);
    assertThat(goingDirect(1000, 3, false)).isEqualTo(1000);
  }

  private static long goingDirect(int members, int reroute, boolean gatewayAnswers) {
    RouteBackoff backoff = new RouteBackoff(new Random(1), 0);
    for (long minute = 1; minute <= reroute; minute++) {
      assertThat(backoff.due(true, minute * 60_000_000_000L)).isTrue();
    }
    return IntStream.range(0, members)
        .filter(_ -> backoff.mayGoDirect(gatewayAnswers, members))
        .count();
  }

  private static List<Peer> peers(int count, Set<String> down) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> {
              Member member = new Member("id" + i, "name" + i, "host" + i + ":1", "", 1, 1);
              return new Peer(member, "boot", !down.contains(member.id()), i < 5, false, 1);
            })
        .toList();
  }
}
