package org.evenmatch.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.evenmatch.local.LocalCluster;
import org.evenmatch.local.LocalSettings;
import org.evenmatch.node.NodeJvm;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Starts a local cluster, or brings back its missing nodes. */
@Command(
    name = "start",
    description = {
      "Starts a cluster of processes on this machine, and returns once they serve.",
      "On an existing folder it brings back the nodes that are down, wiped ones too."
    },
    footer = {
      "%nExample:",
      "  evenmatch cluster start --dir demo",
      "  export EVENMATCH_CLUSTER=$PWD/demo/cluster.yaml"
    })
final class ClusterStartCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster's folder.")
  private Path dir;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Default: 5. A larger number adds nodes to an existing cluster.")
  private @Nullable Integer nodes;

  @Option(
      names = "--compute",
      paramLabel = "N",
      description = "Further nodes that hold no copy and no vote. A smaller number stops some.")
  private @Nullable Integer compute;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of two loopback ports for each node. Default: 7400.")
  private @Nullable Integer basePort;

  @Option(
      names = "--threads",
      paramLabel = "T",
      description = "Compute threads of each node. Default: an equal share of the cores.")
  private @Nullable Integer threads;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Memory of each node, such as 512m. Default: a share of half the machine's.")
  private @Nullable String memory;

  @Option(
      names = "--tolerate",
      paramLabel = "F",
      description = "Nodes whose loss the cluster survives; it needs 2F+1 nodes. Default: 2.")
  private @Nullable Integer tolerate;

  @Override
  public Integer call() throws IOException {
    Long bytes = memory == null ? null : NodeJvm.parseSize(memory);
    LocalCluster cluster =
        LocalCluster.start(
            dir,
            new LocalSettings.Requested(nodes, basePort, tolerate, threads, bytes, compute),
            System.err::println);
    int count = cluster.nodes().size();
    System.err.println(
        (count == 1 ? "1 node is" : count + " nodes are") + " serving. To use the cluster:");
    System.err.println(ConnectionHint.of(cluster.connectionFile()));
    return 0;
  }
}
