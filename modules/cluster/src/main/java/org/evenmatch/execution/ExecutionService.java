package org.evenmatch.execution;

import java.nio.file.Path;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.execution.coordinator.Coordinator;
import org.evenmatch.execution.coordinator.FlowFactory;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.execution.worker.LeaderCalls;
import org.evenmatch.execution.worker.Worker;
import org.evenmatch.files.RunFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.rpc.Rpc;
import org.jspecify.annotations.Nullable;

/** One node's part in running flows: it works, and coordinates whenever it leads. */
public final class ExecutionService implements AutoCloseable {
  private final Worker worker;
  private volatile @Nullable Coordinator coordinator;

  /**
   * Starts the service. It keeps scratch files in {@code folder}, which it empties first.
   *
   * @param flows by the kind of run. A run of another kind fails.
   */
  public ExecutionService(
      Cluster cluster,
      Rpc rpc,
      RunFiles files,
      Path folder,
      MemoryBudget budget,
      Map<String, FlowFactory> flows) {
    rpc.serveAsync(LeaderCalls.SYNC, report -> leading().sync(report));
    rpc.serve(LeaderCalls.LOCATE, request -> leading().locate(request));
    rpc.serve(LeaderCalls.DECISION, request -> leading().decision(request));
    rpc.serve(RunClient.AWAIT, request -> leading().await(request));
    rpc.serve(RunClient.PROGRESS, id -> leading().progress(id));
    cluster.whileLeading(
        "runs",
        leadership -> {
          Coordinator term = new Coordinator(cluster, leadership, files, flows);
          term.lead(() -> coordinator = term);
        });
    worker = new Worker(cluster, rpc, files, folder, budget);
  }

  public Worker.Totals totals() {
    return worker.totals();
  }

  /** Whether the cluster has no active run, as far as this node has heard. */
  public boolean isIdle() {
    Coordinator current = coordinator;
    return worker.isIdle() && (current == null || !current.hasRuns());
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

  @Override
  public void close() {
    worker.close();
  }
}
