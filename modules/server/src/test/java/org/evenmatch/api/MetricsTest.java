package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.execution.ExecutionService;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.execution.worker.Worker;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.membership.Slowness;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.StandingOrder;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.service.load.Datasets;
import org.evenmatch.store.FileStore;
import org.junit.jupiter.api.Test;

class MetricsTest extends RouteFixture {
  private static final String SCRAPE = "GET /metrics HTTP/1.1\r\nHost: b\r\nConnection: close";
  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(10);

  @Test
  void freeSpaceIsMeasuredAndNotTakenFromTheHeartbeat() throws IOException {
    FakeCluster nodes = own(new FakeCluster(0));
    String address = serveMetrics(nodes.add("leader"));
    nodes.setFreeBytes("leader", 0);

    assertThat(raw(address, SCRAPE)).containsPattern("\nevenmatch_disk_free_bytes [1-9]");
  }

  @Test
  void aComputeNodeIsNoStorageNode() throws IOException {
    FakeCluster nodes = own(new FakeCluster(0));
    String address = serveMetrics(nodes.add("leader"));
    nodes.add(new Member("c", "c", "c:1", "", 1, 1L << 30, Member.Role.COMPUTE), null);

    assertThat(raw(address, SCRAPE))
        .contains("\nevenmatch_nodes{state=\"up\"} 2.0\n")
        .contains("\nevenmatch_storage_nodes{state=\"up\"} 1.0\n");
  }

  @Test
  void aSlowNodeIsNamedAndTimesAreHistograms() throws IOException {
    FakeCluster nodes = own(new FakeCluster(0));
    String address = serveMetrics(nodes.add("leader"));
    nodes.add("b");
    assertThat(raw(address, SCRAPE)).doesNotContain("\nevenmatch_slow_node{");
    nodes.setSlow("b", Slowness.SYNCS);

    assertThat(raw(address, SCRAPE))
        .contains("\nevenmatch_slow_node{node=\"b\",what=\"syncs\"} 1.0\n")
        .contains("\nevenmatch_disk_sync_seconds_bucket{le=\"0.001\"} ")
        .contains("\nevenmatch_disk_read_seconds_bucket{le=\"+Inf\"} ");
  }

  @Test
  void anOrderTellsWhenItsAnswersWereFoundWrong() throws IOException {
    FakeCluster nodes = own(new FakeCluster(0));
    String address = serveMetrics(nodes.add("leader"));
    StandingOrder order =
        nodes.read(
            state -> {
              state.orders().place("d", new StandingOrder.Rules(1, "", 5, 90, false, null));
              return state.orders().require("d", 1);
            });
    String metric = "\nevenmatch_follow_wrong_answers_timestamp_seconds{dataset=\"d\"} ";
    assertThat(raw(address, SCRAPE)).contains(metric + "0.0\n");

    order.mismatch = new StandingOrder.Mismatch(1, "other scores", 5_000);

    assertThat(raw(address, SCRAPE)).contains(metric + "5.0\n");
  }

  @Test
  void aNodeThatCountsAsDownIsNotReady() throws IOException {
    FakeCluster nodes = own(new FakeCluster(0));
    nodes.add("leader");
    Cluster node = nodes.add("b");
    String address = serveMetrics(node);

    assertThat(raw(address, SCRAPE)).contains("\nevenmatch_ready 1.0\n");
    nodes.setUp("b", false);
    assertThat(raw(address, SCRAPE)).contains("\nevenmatch_ready 0.0\n");
  }

  @Test
  void aLeaderWithoutAMajorityAnswersBeforePrometheusGivesUp() throws IOException {
    Cluster leader = own(new FakeCluster(0)).add("leader");
    Metadata stalled =
        new Metadata() {
          @Override
          public <R> R submit(Command<R> command) {
            throw new UnsupportedOperationException();
          }

          @Override
          public <R> R query(Query<R> query) {
            Threads.sleep(SCRAPE_TIMEOUT);
            throw Failure.notNow("no majority");
          }
        };
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("metadata") ? stalled : method.invoke(leader, arguments);
    Class<?>[] type = {Cluster.class};
    String address =
        serveMetrics((Cluster) Proxy.newProxyInstance(getClass().getClassLoader(), type, handler));
    long start = System.nanoTime();

    assertThat(raw(address, SCRAPE))
        .contains("\nevenmatch_nodes{state=\"up\"} 1.0\n")
        .doesNotContain("evenmatch_jobs{");
    assertThat(Threads.since(start)).isLessThan(SCRAPE_TIMEOUT);
  }

  private String serveMetrics(Cluster node) throws IOException {
    Rpc rpc = new LoopbackRpc.Network().node("b:1");
    FileStore store = own(new FileStore(folder.resolve("store"), node, rpc));
    ExecutionService stages =
        own(
            new ExecutionService(
                node,
                rpc,
                null,
                folder.resolve("b"),
                Worker.budget(node.self().member()),
                Map.of()));
    RunClient runs = new RunClient(node);
    Datasets datasets =
        new Datasets(
            node, rpc, store, folder.resolve("uploads"), Worker.budget(node.self().member()));
    Metrics metrics =
        new Metrics(
            new Api.Services(
                node, store, stages, runs, datasets, null, null, null, null, null, null, null, null,
                null),
            rpc);
    return serve(Route.get("/metrics", Rights.READERS, _ -> metrics.scrape()));
  }
}
