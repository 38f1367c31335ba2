package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.assertj.core.api.Assertions;
import org.evenmatch.base.Failure;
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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The page on made-up answers of a thousand nodes in the middle of a job. */
class LargePageIT {
  private static final int NODES = 1000;

  private volatile JobStatus status = running(0.6, 80, 40.0);
  private volatile boolean mostVotersDown;
  private volatile boolean allDown;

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
              "Down: node333 (node333:7400), node833 (node833:7400). Loads, jobs and reads go on.",
              "node333 down compute");
      assertThat(browser.count("tr")).isLessThan(30);
      browser.finishPage("cluster-1000");

      browser.open(proxy.uri() + "#/job/job-7");
      browser.find("progress");
      assertThat(browser.count("[aria-label='Comparisons by worker'] rect")).isEqualTo(NODES);
      assertThat(browser.count("[aria-label='Busy time by worker'] rect.over")).isEqualTo(10);
      assertThat(browser.text()).contains("node333 stopped answering");
      browser.await("in 40 s", "Finished: analysis. Phase 2, match, is 60% done.");
      browser.finishPage("job-1000");
      assertThat(browser.staysInViewAtTheEnd("#trouble")).as("the sign of stale figures").isTrue();
      status = running(0.8, 85, null);
      browser.await("in 5 s");

      browser.open(proxy.uri() + "#/job/job-8");
      browser.await("balance does not matter");
      assertThat(browser.count("rect.over, .warn")).isZero();

      mostVotersDown = true;
      browser.open(proxy.uri() + "#/cluster");
      browser.await("Loads, jobs and reads have stopped", "Start 1 of these again: node0 (");
      allDown = true;
      browser.await("No node answers", "unknown");
      assertThat(browser.count("td .up")).isZero();
    }
  }

  private static JobStatus running(double progress, double seconds, @Nullable Double left) {
    return new JobStatus(
        "job-7",
        "night",
        RunInfo.State.RUNNING,
        null,
        null,
        "match",
        progress,
        390_000_000_000L,
        650_000_000_000L,
        seconds,
        left);
  }

  private List<ClusterRoutes.NodeView> nodes() {
    if (allDown) {
      throw Failure.notNow("no node answers");
    }
    Random random = new Random(1);
    List<ClusterRoutes.NodeView> nodes = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      nodes.add(
          new ClusterRoutes.NodeView(
              "node" + i,
              "node" + i + ":7400",
              "rack" + i / 40,
              i % 2 == 0 ? "storage" : "compute",
              "0.8.0",
              /* up= */ i % 500 != 333 && !(mostVotersDown && i % 400 == 0),
              /* voter= */ i % 200 == 0,
              /* leader= */ i == 200,
              /* draining= */ i == 77,
              /* slow= */ null,
              1,
              3L << 30,
              random.nextLong(20L << 30, 40L << 30)));
    }
    return nodes;
  }

  private List<Route> routes() {
    Random random = new Random(1);
    List<WorkerFigures> workers = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      workers.add(
          new WorkerFigures(
              "node" + i,
              (long) random.nextGaussian(390e6, 15e6),
              i < 10 ? 78 : random.nextDouble(52, 60),
              0,
              78));
    }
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
    Map<String, Object> brief = new HashMap<>(report);
    brief.put(
        "workers",
        List.of(
            new WorkerFigures("node1", 9, 0.005, 0, 1), new WorkerFigures("node2", 0, 0, 0, 0)));
    List<Route> routes = new ArrayList<>(Assets.routes());
    routes.add(
        Route.get(
            "/v1/cluster",
            Rights.READERS,
            _ ->
                new ClusterRoutes.ClusterView(
                    "node0",
                    8,
                    2,
                    1204L,
                    new Survival.Losses(1, 0),
                    false,
                    "files are short",
                    List.of("node1000"),
                    List.of(),
                    nodes())));
    routes.add(Route.get("/v1/datasets", Rights.READERS, _ -> Map.of("datasets", List.of())));
    routes.add(Route.get("/v1/jobs", Rights.READERS, _ -> Map.of("jobs", List.of(job))));
    routes.add(Route.get("/v1/jobs/{job}", Rights.READERS, _ -> status));
    routes.add(
        Route.get(
            "/v1/jobs/{job}/report",
            Rights.READERS,
            request -> request.variable("job").equals("job-7") ? report : brief));
    return routes;
  }
}
