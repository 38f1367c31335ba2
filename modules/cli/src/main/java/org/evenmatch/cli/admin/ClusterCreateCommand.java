package org.evenmatch.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.local.ConnectionFiles;
import org.evenmatch.local.LocalSettings;
import org.evenmatch.node.AdminClient;
import org.evenmatch.node.ClusterReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Makes a cluster of running, empty nodes. */
@Command(
    name = "create",
    description = {
      "Creates a cluster from new nodes that `evenmatch node` runs. This is done once.",
      "The first seeds become voters. Nodes that belong to a cluster already are refused.",
      "It writes cluster.yaml and read-only.yaml into the credentials folder."
    },
    footer = {
      "%nExample:",
      "  evenmatch cluster create --credentials credentials --seeds host1,host2,host3,host4,host5"
    })
final class ClusterCreateCommand implements Callable<Integer> {
  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "The folder made by `credentials create`.")
  private Path credentials;

  @Option(
      names = "--seeds",
      required = true,
      paramLabel = "HOST[:PORT],...",
      description = "At least 2F+1 nodes.")
  private String seeds;

  @Option(
      names = "--tolerate",
      paramLabel = "F",
      description = "Machines whose loss the cluster survives. Default: 2.")
  private int tolerate = 2;

  @Option(names = "--nodes", paramLabel = "N", description = "Also wait until N nodes are up.")
  private int nodes;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for nodes. Default: 300.")
  private int timeout = 300;

  @Override
  public Integer call() throws IOException {
    LocalSettings.checkTolerate(tolerate);
    List<String> addresses = NodeCommand.addresses(seeds);
    if (addresses.size() <= 2 * tolerate) {
      throw Failure.badInput(
          "surviving %d losses takes %d seeds; give more, or lower --tolerate"
              .formatted(tolerate, 2 * tolerate + 1));
    }
    AdminClient admin = new AdminClient(credentials, addresses);
    Duration patience = Duration.ofSeconds(timeout);
    ClusterReport before =
        admin.await(
            patience,
            report ->
                report.answers().size() >= addresses.size()
                    ? ""
                    : "only these seeds answer: " + report.answers().keySet());
    // The files come first, as a command that is cut off after the creation cannot be repeated.
    // Those of another cluster stay until this one is certain.
    if (!before.anyLog() && !ConnectionFiles.exist(credentials)) {
      ConnectionFiles.write(credentials, credentials, "", addresses);
    }
    String cluster = admin.create(addresses, tolerate, patience);
    ConnectionFiles.write(credentials, credentials, cluster, addresses);
    System.err.println("The cluster is created. To use it:");
    System.err.println(ConnectionHint.of(credentials.toAbsolutePath().resolve("cluster.yaml")));
    new AdminClient(credentials, cluster, addresses, List.of())
        .await(patience, report -> report.shortfall(Math.max(nodes, addresses.size())))
        .unevenZones()
        .ifPresent(why -> System.err.println("Warning: " + why + "."));
    return 0;
  }
}
