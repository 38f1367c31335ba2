package org.evenmatch.execution;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.ValueCache;
import org.evenmatch.execution.coordinator.Coordinator;
import org.evenmatch.execution.coordinator.FlowFactory;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.execution.coordinator.Standby;
import org.evenmatch.execution.worker.InProcessTasks;
import org.evenmatch.execution.worker.LeaderCalls;
import org.evenmatch.execution.worker.Worker;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.LeaderFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.rpc.Rpc;
import org.jspecify.annotations.Nullable;

/** One node's part in running flows: it works, and coordinates whenever it leads. */
public final class ExecutionService implements AutoCloseable {
  /** A change of leader loses at most this much of a small run. */
  private static final Duration UNLOGGED = Duration.ofSeconds(3);

  /** A round is a chain of the leader's look-ups. With fewer cores it cannot afford their links. */
  private static final int SHORTCUTS_FROM_THREADS = 3;

  private final Worker worker;
  private final Thread standby;
  private volatile @Nullable Coordinator coordinator;

  /**
   * Starts the service. It keeps scratch files in {@code folder}, which it empties first.
   *
   * @param flows by the kind of run. A run of another kind fails.
   */
  public ExecutionService(
      Cluster cluster,
      Rpc rpc,
      LeaderFiles files,
      Path folder,
      MemoryBudget budget,
      Map<String, FlowFactory> flows) {
    this(cluster, rpc, files, folder, budget, flows, () -> UNLOGGED);
  }

  ExecutionService(
      Cluster cluster,
      Rpc rpc,
      LeaderFiles files,
      Path folder,
      MemoryBudget budget,
      Map<String, FlowFactory> flows,
      Supplier<Duration> unlogged) {
    rpc.serveAsync(LeaderCalls.SYNC, report -> leading().sync(report));
    rpc.serve(LeaderCalls.LOCATE, request -> leading().locate(request));
    rpc.serve(LeaderCalls.DECISION, request -> leading().decision(request));
    rpc.serve(RunClient.AWAIT, request -> leading().await(request));
    rpc.serve(RunClient.PROGRESS, id -> leading().progress(id));
    worker = new Worker(cluster, rpc, files, folder, budget);
    InProcessTasks inProcess = worker.inProcess();
    standby = Standby.start(cluster, files, budget, inProcess, flows);
    if (cluster.self().member().threads() >= SHORTCUTS_FROM_THREADS) {
      rpc.takeShortcutsWhile(this::leads);
    }
    cluster.whileLeading(
        "runs",
        leadership -> {
          Coordinator term =
              new Coordinator(cluster, leadership, files, budget, inProcess, unlogged, flows);
          term.lead(() -> coordinator = term);
        });
  }

  /** Lets tasks look rows up on the nodes that hold them. */
  public void lookUpThrough(FileWork.Runner holders) {
    worker.lookUpThrough(holders);
  }

  public Worker.Totals totals() {
    return worker.totals();
  }

  /** Whether the cluster has no active run, as far as this node has heard. */
  public boolean isIdle() {
    Coordinator current = coordinator;
    return worker.isIdle() && (current == null || !current.hasRuns());
  }

  private boolean leads() {
    Coordinator current = coordinator;
    return current != null && !current.ended();
  }

  private Coordinator leading() {
    Coordinator current = coordinator;
    if (current == null || current.ended()) {
      throw Failure.notNow("this node does not lead");
    }
    return current;
  }

  /** Where this node keeps partitions. */
  public PartitionStore partitions() {
    return worker.partitions();
  }

  /** The tasks' cache, in which requests may keep values too. */
  public ValueCache cache() {
    return worker.cache();
  }

  @Override
  public void close() {
    standby.interrupt();
    worker.close();
  }
}
