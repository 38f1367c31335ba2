package org.evenmatch.api;

import java.util.List;
import java.util.function.Predicate;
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
import org.evenmatch.service.catalogue.Publications;
import org.evenmatch.service.catalogue.Publisher;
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
      Publications publications) {}

  private static final int NODES_NAMED = 5;

  private final ApiHandler handler;

  public Api(TlsRpc rpc, MemoryBudget budget, Services services) {
    Metrics metrics = new Metrics(services, rpc);
    handler =
        new ApiHandler(
            services.cluster()::id,
            routes(services, metrics),
            new RequestMemory(
                services.cluster().self().member().memory(), budget, services.datasets().scratch()),
            metrics::served,
            () -> otherNodes(services.cluster()),
            services::cluster);
    rpc.mount(handler);
  }

  /** How many requests have come so far. */
  public long requests() {
    return handler.requests();
  }

  /** The live storage nodes that follow this node in the list, so that clients spread out. */
  private static List<String> otherNodes(Cluster cluster) {
    String self = cluster.self().member().id();
    List<Cluster.Peer> peers = cluster.storage();
    Predicate<Cluster.Peer> other = peer -> !peer.member().id().equals(self);
    return Stream.concat(peers.stream().dropWhile(other), peers.stream().takeWhile(other))
        .filter(peer -> peer.up() && !peer.draining() && other.test(peer))
        .limit(NODES_NAMED)
        .map(peer -> peer.member().address())
        .toList();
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
            new SearchRoutes(services).routes(),
            new BackupRoutes(services).routes(),
            new ReviewRoutes(services).routes(),
            Assets.routes().stream().map(Route::asLight).toList())
        .flatMap(List::stream)
        .map(route -> route.changes() ? needingDisk(route, services) : route)
        .toList();
  }

  private static Route needingDisk(Route route, Services services) {
    Route.Endpoint guarded =
        request -> {
          ClusterRoutes.requireWorkingDisk(services.cluster());
          return route.endpoint().answer(request);
        };
    return new Route(
        route.method(), route.template(), true, route.light(), route.parameters(), guarded);
  }

  @Override
  public void close() {
    handler.close();
  }
}
