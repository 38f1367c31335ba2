package org.evenmatch.api;

import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.cluster.Cluster;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.service.Datasets;
import org.evenmatch.service.Entities;
import org.evenmatch.service.Jobs;
import org.evenmatch.service.Readers;
import org.evenmatch.service.Results;
import org.evenmatch.service.Verifier;
import org.evenmatch.stage.Runs;
import org.evenmatch.stage.StageService;
import org.evenmatch.store.FileStore;

/** A node's public face: every route, on the node's port. */
public final class Api implements AutoCloseable {
  /** What the routes call. */
  public record Services(
      Cluster cluster,
      FileStore store,
      StageService stages,
      Runs runs,
      Datasets datasets,
      Jobs jobs,
      Readers readers,
      Results results,
      Entities entities,
      Verifier verifier) {}

  private final ApiHandler handler;

  public Api(TlsRpc rpc, Services services) {
    Metrics metrics = new Metrics(services, rpc);
    handler = new ApiHandler(routes(services, metrics), metrics::served);
    rpc.mount(handler);
  }

  static List<Route> routes(Services services, Metrics metrics) {
    return Stream.of(
            new ClusterRoutes(services.cluster(), services.store(), metrics).routes(),
            new DatasetRoutes(services.datasets()).routes(),
            new JobRoutes(services.runs(), services.jobs()).routes(),
            new ResultRoutes(services).routes(),
            Assets.routes())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public void close() {
    handler.close();
  }
}
