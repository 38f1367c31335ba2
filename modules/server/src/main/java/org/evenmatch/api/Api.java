package org.evenmatch.api;

import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.execution.ExecutionService;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.membership.Cluster;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.service.Entities;
import org.evenmatch.service.Jobs;
import org.evenmatch.service.ReadLeases;
import org.evenmatch.service.Results;
import org.evenmatch.service.Verifier;
import org.evenmatch.service.catalogue.Harvests;
import org.evenmatch.service.catalogue.Publications;
import org.evenmatch.service.catalogue.Publisher;
import org.evenmatch.service.follow.Orders;
import org.evenmatch.service.load.Datasets;
import org.evenmatch.service.load.Overrides;
import org.evenmatch.store.FileStore;

/** A node's public face: every route, on the node's port. */
public final class Api implements AutoCloseable {
  /** What the routes call. */
  public record Services(
      Cluster cluster,
      FileStore store,
      ExecutionService stages,
      RunClient runs,
      Datasets datasets,
      Overrides overrides,
      Jobs jobs,
      ReadLeases leases,
      Results results,
      Entities entities,
      Verifier verifier,
      Publisher publisher,
      Publications publications,
      Harvests harvests) {}

  private final ApiHandler handler;
  private final StoppingHandler graceful;

  public Api(TlsRpc rpc, MemoryBudget budget, Services services) {
    Metrics metrics = new Metrics(services, rpc);
    handler =
        new ApiHandler(
            services.cluster()::id,
            routes(services, metrics),
            new RequestMemory(
                services.cluster().self().member().memory(), budget, services.datasets().scratch()),
            metrics::served,
            new OtherNodes(services::cluster),
            services::cluster);
    graceful = new StoppingHandler(handler);
    rpc.mount(graceful);
  }

  /** From now on, every answer says that this node is stopping. */
  public void announceStop() {
    graceful.announce();
  }

  /** Sends new requests elsewhere, with 503. The future is done once the others are answered. */
  public Future<?> finishRequests() {
    return graceful.shutdown();
  }

  /** How many requests have come so far. */
  public long requests() {
    return handler.requests();
  }

  static List<Route> routes(Services services, Metrics metrics) {
    DatasetRoutes datasets = new DatasetRoutes(() -> services.cluster().id(), services.datasets());
    return Stream.of(
            new ClusterRoutes(services.cluster(), services.store(), metrics)
                .routes().stream().map(Route::asLight).toList(),
            datasets.routes(),
            new CredentialRoutes(() -> services.cluster().metadata(), datasets).routes(),
            new OverrideRoutes(services.overrides(), datasets).routes(),
            new JobRoutes(services.runs(), services.jobs()).routes(),
            new LabelRoutes(services).routes(),
            new ResultRoutes(services).routes(),
            new RecordRoutes(services).routes(),
            new CatalogueRoutes(services, datasets).routes(),
            new OrderRoutes(new Orders(services.cluster(), services.jobs()), datasets).routes(),
            new SourceRoutes(services).routes(),
            new OldIdRoutes(services).routes(),
            new SearchRoutes(services).routes(),
            new HarvestRoutes(services).routes(),
            new BackupRoutes(services).routes(),
            new ReviewRoutes(services).routes(),
            Assets.routes().stream().map(Route::asLight).toList())
        .flatMap(List::stream)
        .map(route -> route.changes() ? needingDisk(route, services) : route)
        .toList();
  }

  private static Route needingDisk(Route route, Services services) {
    return route.answeredBy(
        request -> {
          ClusterRoutes.requireWorkingDisk(services.cluster());
          return route.endpoint().answer(request);
        });
  }

  @Override
  public void close() {
    handler.close();
  }
}
