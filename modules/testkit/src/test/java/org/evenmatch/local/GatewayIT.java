package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.GatewaySelector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ten nodes, wired as a large cluster is: five voters, three gateways and two that use them. */
final class GatewayIT {
  private static final String THROUGH = "calls to the leader go through ";

  @Test
  void nodesStayUpWhenTheirGatewayAndTheLeaderFallSilent(@TempDir Path scratch) throws IOException {
    String options = "-D" + GatewaySelector.COUNT + "=3 -Dlogback.configurationFile=logback.xml";
    try (TestCluster cluster =
        TestCluster.start(scratch, 10, Map.of("EVENMATCH_JAVA_OPTS", options))) {
      cluster.await("a node that uses a gateway", _ -> !users(cluster).isEmpty());
      String user = users(cluster).getFirst();
      String gateway = gatewayOf(cluster, user).orElseThrow();

      cluster.pause(gateway);
      cluster.await("the gateway's absence", _ -> !cluster.nodes("up").contains(gateway));
      cluster.await("another gateway", _ -> !gatewayOf(cluster, user).equals(Optional.of(gateway)));

      String leader = cluster.awaitLeader();
      cluster.pause(leader);
      cluster.await(
          "a new leader",
          _ -> cluster.nodes("leader").stream().anyMatch(name -> !name.equals(leader)));
      cluster.await("eight nodes", _ -> cluster.nodes("up").size() == 8);

      for (Peer peer : cluster.admin().report().members()) {
        assertThat(Files.readString(cluster.node(peer.member().name()).log()))
            .doesNotContain("node " + user + " is down");
      }
    }
  }

  private static List<String> users(TestCluster cluster) {
    return cluster.nodes("up").stream().filter(n -> gatewayOf(cluster, n).isPresent()).toList();
  }

  /** The gateway that a node's log named last, unless it has called directly since. */
  private static Optional<String> gatewayOf(TestCluster cluster, String node) {
    try {
      String last =
          Files.readAllLines(cluster.node(node).log()).stream()
              .filter(line -> line.contains("calls to the leader go"))
              .reduce("", (_, later) -> later);
      return cluster.admin().report().members().stream()
          .filter(peer -> last.contains(THROUGH + peer.member().address()))
          .map(peer -> peer.member().name())
          .findAny();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
