package org.evenmatch.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.evenmatch.cluster.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.evenmatch.rpc.LoopbackRpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MeshTest {
  @Test
  void callsEachLiveMemberOnceAndAgainAfterItsRestart() throws InterruptedException {
    LoopbackRpc.Network network = new LoopbackRpc.Network();
    BlockingQueue<String> called = new LinkedBlockingQueue<>();
    for (String name : List.of("b", "c", "down")) {
      network
          .node(name)
          .serve(
              Mesh.GREET,
              nothing -> {
                called.add(name);
                return nothing;
              });
    }
    List<Peer> peers =
        new CopyOnWriteArrayList<>(
            List.of(peer("b", "1", true), peer("c", "2", true), peer("down", "3", false)));
    try (Mesh _ = new Mesh("a", network.node("a"), () -> peers)) {
      assertThat(List.of(called.take(), called.take())).containsExactlyInAnyOrder("b", "c");
      peers.set(1, peer("c", "4", true));
      assertThat(called.take()).isEqualTo("c");
    }
    assertThat(called).isEmpty();
  }

  private static Peer peer(String name, String boot, boolean up) {
    return new Peer(new Member(name, name, name, "", 1, 1), boot, up, false, false, 0);
  }
}
