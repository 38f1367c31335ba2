package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.rpc.LoopbackRpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class GridRouterTest {
  @Test
  void followsAClusterThatGrowsFromOneRowToAGrid() throws InterruptedException {
    LoopbackRpc rpc = new LoopbackRpc.Network().node("n0000");
    List<Peer> all = GridTest.peers(400);
    AtomicReference<List<Peer>> peers = new AtomicReference<>(all.subList(0, 23));
    try (GridRouter _ = new GridRouter("n0000", rpc, peers::get, () -> all.subList(22, 23))) {
      assertThat(distinct(rpc, 22)).allMatch(call -> call.endsWith(" 1"));
      assertThat(rpc.relaysTo("n0021")).isEmpty();

      List<Peer> grown = new ArrayList<>(all);
      grown.set(1, new Peer(all.get(1).member(), "restarted", true, false, false, 0));
      peers.set(grown);
      assertThat(rpc.relaysTo("n0021")).isNotEmpty().isSubsetOf("n0001", "n0020");
      Set<String> calls = distinct(rpc, 2 + 2 * 19 + 1);
      assertThat(calls).filteredOn(call -> call.endsWith(" 0")).containsOnly("n0001 0", "n0021 0");
      assertThat(calls).contains("n0001 3", "n0019 3", "n0380 3", "n0022 3");
    }
  }

  private static Set<String> distinct(LoopbackRpc rpc, int count) throws InterruptedException {
    Set<String> calls = new HashSet<>();
    while (calls.size() < count) {
      calls.add(rpc.keptOpen.take());
    }
    return calls;
  }
}
