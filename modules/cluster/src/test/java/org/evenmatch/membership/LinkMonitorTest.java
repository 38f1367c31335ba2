package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;

final class LinkMonitorTest {
  private final List<String> echoed = new ArrayList<>();
  private final List<String> probed = new ArrayList<>();
  private final Set<String> silent = new HashSet<>(Set.of("cut:1"));
  private final LinkMonitor links =
      new LinkMonitor(
          Runnable::run,
          (address, _) -> {
            probed.add(address.toString());
            return silent.contains(address.toString())
                ? Address.Reach.SILENT
                : Address.Reach.ACCEPTS;
          },
          (address, _) -> echoed.add(address) && !silent.contains(address));

  @Test
  void onlyTroubledPeersAreCheckedAndABusyOneSeldom() {
    rounds(5, Set.of("cut:1", "busy:1"), peer("cut", true), peer("busy", true), peer("fine", true));
    assertThat(links.unreached()).containsExactly(entry("cut-boot", 4000));
    assertThat(echoed).containsOnlyOnce("busy:1").doesNotContain("fine:1");
  }

  @Test
  void aLargeClusterChecksFewAtOnce() {
    Peer[] peers = IntStream.range(0, 300).mapToObj(i -> peer("n" + i, true)).toArray(Peer[]::new);
    silent.addAll(
        IntStream.range(0, 300).mapToObj(i -> "n" + i + ":1").collect(Collectors.toSet()));
    rounds(15, silent, peers);
    assertThat(Set.copyOf(echoed)).hasSize(LinkMonitor.CHECKS_AT_ONCE);
  }

  @Test
  void aReportLastsWhileThePeerCountsAsDownAndEndsWithTheFault() {
    rounds(1, silent, peer("cut", true));
    rounds(400, silent, peer("cut", false));
    assertThat(links.unreached()).containsOnlyKeys("cut-boot");
    silent.clear();
    rounds(3, Set.of(), peer("cut", false));
    assertThat(links.unreached()).isEmpty();
  }

  @Test
  void aReportEndsWithThePeersProcess() {
    rounds(5, silent, peer("cut", true));
    rounds(1, Set.of(), new Peer(peer("cut", true).member(), "new", true, false, false, 0));
    assertThat(links.unreached()).isEmpty();
  }

  @Test
  void anIdleNodeChecksItsNextHopAndTheNextLiveMember() {
    rounds(
        3, Set.of(), peer("dead", false), peer("cut", true), peer("hop", true), peer("self", true));
    assertThat(echoed).containsExactly("hop:1");
    assertThat(probed).containsExactly("cut:1", "cut:1");
    assertThat(links.takeDoubted()).isEqualTo("cut");
    assertThat(links.takeDoubted()).isEmpty();
  }

  private void rounds(int count, Set<String> troubled, Peer... peers) {
    for (int round = 0; round < count; round++) {
      links.round("self", List.of(peers), troubled, "hop:1");
    }
  }

  private static Peer peer(String name, boolean up) {
    return new Peer(
        new Member(name, name, name + ":1", "", 1, 1), name + "-boot", up, false, false, 0);
  }
}
