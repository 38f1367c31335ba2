package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.assertj.core.api.Assertions;
import org.evenmatch.client.Client;
import org.evenmatch.client.PageProxy;
import org.evenmatch.durability.Survival;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.runtime.MemoryPlan;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.evenmatch.task.RunEvent;
import org.evenmatch.task.WorkerFigures;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The page on made-up answers of a thousand nodes in the middle of a job. */
class LargePageIT {
  private static final int NODES = 1000;

  @Test
  void showsTroubleFirstAmongAThousandNodes(@TempDir Path keys) throws IOException {
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    try (Browser browser = new Browser();
        TlsRpc rpc = new TlsRpc(Credentials.load(keys, Role.NODE), "127.0.0.1", 0, "127.0.0.1");
        Client client =
            new Client(
                Credentials.load(keys, Role.READ_ONLY).clientContext(),
                List.of(rpc.address()),
                null,
                Duration.ofSeconds(30));
        PageProxy proxy = new PageProxy(client, 0)) {
      rpc.mount(
          new ApiHandler(
              () -> "c1",
              routes(),
              new RequestMemory(
                  0,
                  MemoryPlan.of(128 << 20, 4).nodeBudget(1),
                  Path.of(System.getProperty("java.io.tmpdir"))),
              (_, _, _) -> {},
              List::of,
              () -> Assertions.fail("no source calls here")));

      browser.open(proxy.uri() + "#/cluster");
      browser.find("a[href='#/job/job-7']");
      assertThat(browser.count(".grid i")).isEqualTo(NODES);
      assertThat(browser.text()).contains("998 of 1,000", "node333 down", "node833 down", "1,204");
      assertThat(browser.text())
          .containsIgnoringWhitespaces(
              "Machines it can lose 1",
              "Zones it can lose 0",
              "Expired nodes 1",
              "Not healed: files are short",
              "node333 down compute");
      assertThat(browser.count("tr")).isLessThan(30);
      browser.finishPage("cluster-1000");

      browser.open(proxy.uri() + "#/job/job-7");
      browser.find("progress");
      assertThat(browser.count("[aria-label='Comparisons by worker'] rect")).isEqualTo(NODES);
      assertThat(browser.count("[aria-label='Busy time by worker'] rect.over")).isEqualTo(10);
      assertThat(browser.text()).contains("in 40 s", "node333 stopped answering");
      browser.finishPage("job-1000");
      assertThat(browser.staysInViewAtTheEnd("#trouble")).as("the sign of stale figures").isTrue();
    }
  }

  private static List<Route> routes() {
    Random random = new Random(1);
    List<ClusterRoutes.NodeView> nodes = new ArrayList<>();
    List<WorkerFigures> workers = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      nodes.add(
          new ClusterRoutes.NodeView(
              "node" + i,
              "node" + i + ":7400",
              "rack" + i / 40,
              i % 2 == 0 ? "storage" : "compute",
              /* up= */ i % 500 != 333,
              /* voter= */ i % 200 == 0,
              /* leader= */ i == 200,
              /* draining= */ i == 77,
              1,
              3L << 30,
              random.nextLong(20L << 30, 40L << 30)));
      workers.add(
          new WorkerFigures(
              "node" + i,
              (long) random.nextGaussian(390e6, 15e6),
              i < 10 ? 78 : random.nextDouble(52, 60),
              0,
              78));
    }
    JobStatus status =
        new JobStatus(
            "job-7",
            "night",
            RunInfo.State.RUNNING,
            null,
            null,
            "match",
            0.6,
            390_000_000_000L,
            650_000_000_000L,
            80,
            40.0);
    List<RunEvent> timeline =
        List.of(
            new RunEvent(0, RunEvent.Type.PHASE, "analysis"),
            new RunEvent(500, RunEvent.Type.STAGE_STARTED, "keys"),
            new RunEvent(19_000, RunEvent.Type.STAGE_ENDED, "keys"),
            new RunEvent(20_000, RunEvent.Type.PHASE, "match"),
            new RunEvent(20_000, RunEvent.Type.STAGE_STARTED, "tiles"),
            new RunEvent(50_000, RunEvent.Type.RETRY, "node333 stopped answering"));
    Map<String, Object> job =
        Map.of("job", "job-7", "dataset", "night", "state", "running", "submitted", Instant.EPOCH);
    Map<String, Object> report =
        Map.of(
            "submitted_at",
            0,
            "seconds",
            Map.of("total", 80),
            "scores",
            List.of(),
            "workers",
            workers,
            "timeline",
            timeline);
    List<Route> routes = new ArrayList<>(Assets.routes());
    routes.add(
        Route.get(
            "/v1/cluster",
            _ ->
                new ClusterRoutes.ClusterView(
                    "node0",
                    2,
                    1204L,
                    new Survival.Losses(1, 0),
                    false,
                    "files are short",
                    List.of("node1000"),
                    nodes)));
    routes.add(Route.get("/v1/datasets", _ -> Map.of("datasets", List.of())));
    routes.add(Route.get("/v1/jobs", _ -> Map.of("jobs", List.of(job))));
    routes.add(Route.get("/v1/jobs/{job}", _ -> status));
    routes.add(Route.get("/v1/jobs/{job}/report", _ -> report));
    return routes;
  }
}
