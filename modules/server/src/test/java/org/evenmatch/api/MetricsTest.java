package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.evenmatch.execution.ExecutionService;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Rpc;
import org.junit.jupiter.api.Test;

class MetricsTest extends RouteFixture {
  @Test
  void aNodeThatCountsAsDownIsNotReady() throws IOException {
    FakeCluster nodes = own(new FakeCluster(0));
    nodes.add("leader");
    Cluster node = nodes.add("b");
    Rpc rpc = new LoopbackRpc.Network().node("b:1");
    ExecutionService stages =
        own(new ExecutionService(node, rpc, null, folder.resolve("b"), Map.of()));
    Metrics metrics =
        new Metrics(
            new Api.Services(node, null, stages, null, null, null, null, null, null, null), rpc);
    String address = serve(Route.get("/metrics", _ -> metrics.scrape()));
    String scrape = "GET /metrics HTTP/1.1\r\nHost: b\r\nConnection: close";

    assertThat(raw(address, scrape)).contains("\nevenmatch_ready 1.0\n");
    nodes.setUp("b", false);
    assertThat(raw(address, scrape)).contains("\nevenmatch_ready 0.0\n");
  }
}
