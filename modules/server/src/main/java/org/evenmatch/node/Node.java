package org.evenmatch.node;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.Future;
import org.evenmatch.api.Api;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.exchange.ExchangeWarmUp;
import org.evenmatch.execution.ExecutionService;
import org.evenmatch.execution.coordinator.FlowFactory;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.execution.worker.Worker;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.GridRouter;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.Entities;
import org.evenmatch.service.Jobs;
import org.evenmatch.service.ReadLeases;
import org.evenmatch.service.ResultCalls;
import org.evenmatch.service.Results;
import org.evenmatch.service.Verifier;
import org.evenmatch.service.catalogue.Archiver;
import org.evenmatch.service.catalogue.Harvests;
import org.evenmatch.service.catalogue.Publications;
import org.evenmatch.service.catalogue.Publisher;
import org.evenmatch.service.follow.Follower;
import org.evenmatch.service.load.Compactor;
import org.evenmatch.service.load.Datasets;
import org.evenmatch.service.load.Overrides;
import org.evenmatch.store.FileStore;
import org.evenmatch.warmup.WarmUpScheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The services of one node. They start once it has joined, and stop in reverse order. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final ArrayDeque<AutoCloseable> services = new ArrayDeque<>();
  final MemoryBudget budget;
  private final ExecutionService stages;
  private final Api api;

  public Node(NodeConfig config, DataFolder folder, TlsRpc rpc, Cluster cluster) {
    budget = Worker.budget(cluster.self().member());
    FileStore store = own(new FileStore(folder.part("store"), cluster, rpc, budget));
    own(new GridRouter(cluster.self().member().id(), rpc, cluster::peers, store::partners));
    RunClient runs = new RunClient(cluster);
    CommittedJobs committed = new CommittedJobs(cluster.metadata(), runs, store);
    Map<String, FlowFactory> flows = RunKinds.flows(cluster.metadata(), store, committed);
    stages = own(new ExecutionService(cluster, rpc, store, folder.part("scratch"), budget, flows));
    Datasets datasets = new Datasets(cluster, rpc, store, folder.part("uploads"), budget);
    Compactor.start(cluster);
    Archiver.start(cluster, store, runs);
    Entities entities =
        new Entities(runs, store, stages.cache(), committed, folder.part("uploads"));
    Publications publications = new Publications(cluster, store, stages.cache());
    Publisher publisher = new Publisher(cluster, store, runs, committed, entities);
    Follower.start(rpc, new Follower.Services(cluster, store, runs, entities, publisher));
    ResultCalls calls = new ResultCalls(cluster, rpc, store, stages.cache());
    stages.lookUpThrough(calls);
    api =
        new Api(
            rpc,
            budget,
            new Api.Services(
                cluster,
                store,
                stages,
                runs,
                datasets,
                new Overrides(cluster, store, publications::membersWith),
                new Jobs(cluster, runs, store, committed),
                new ReadLeases(cluster),
                new Results(committed, calls),
                entities,
                new Verifier(store, store::check, committed, calls),
                publisher,
                publications,
                new Harvests(cluster, publications.files(), datasets.scratch())));
    own(api);
    own(IdleGc.start(stages::isIdle, api::requests));
    ExchangeWarmUp warmUp =
        new ExchangeWarmUp(rpc, stages.partitions(), () -> cluster.peers().size());
    new WarmUpScheduler(
            stages, datasets::isLoading, warmUp, config.data(), config.threads(), config.crowded())
        .start();
    LOG.info("node {} serves at {}", config.name(), cluster.self().member().address());
  }

  /** Whether no run would have to repeat a task without this node. */
  boolean holdsNoWork() {
    return stages.totals().tasksRunning() == 0 && stages.partitions().isEmpty();
  }

  void announceStop() {
    api.announceStop();
  }

  /** See {@link Api#finishRequests}. */
  Future<?> finishRequests() {
    return api.finishRequests();
  }

  /** Closes the service when the node stops. */
  <S extends AutoCloseable> S own(S service) {
    services.push(service);
    return service;
  }

  @Override
  public void close() {
    for (AutoCloseable service : services) {
      try {
        service.close();
      } catch (Exception e) {
        LOG.warn("a service did not stop cleanly", e);
      }
    }
  }
}
