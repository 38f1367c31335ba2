package org.evenmatch.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.consensus.RestoredFolders;
import org.evenmatch.local.LocalCluster;
import org.evenmatch.membership.ClusterIds;
import org.evenmatch.membership.Ids;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Makes a new cluster of data folders that were put back, copied or moved. */
@Command(
    name = "restore",
    description = {
      "Makes a new cluster of the data folders of stopped nodes, and prints its id.",
      "Run it after you put back a backup, and before the voters start on other addresses.",
      "If it was cut off, run it again before you start the nodes."
    },
    footer = {
      "%nExamples:",
      "  evenmatch cluster restore --dir drill --base-port 7500",
      "  ID=$(evenmatch cluster restore --cluster cluster.yaml --seeds new1,new2,new3)",
      "  evenmatch cluster restore --id $ID --data /var/lib/evenmatch   # on every machine"
    })
final class ClusterRestoreCommand implements Callable<Integer> {
  @Option(names = "--dir", paramLabel = "D", description = "The folder of a local cluster.")
  private @Nullable Path dir;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "With --dir: moves the cluster to other ports.")
  private @Nullable Integer basePort;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "A node's data folder. May be repeated.")
  private List<Path> folders = new ArrayList<>();

  // It has no default, as $EVENMATCH_CLUSTER usually names the original.
  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "A connection file to point at the new cluster. May be repeated.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--seeds",
      paramLabel = "HOST[:PORT],...",
      description = "With --cluster: the addresses for those files. Default: as they are.")
  private String seeds = "";

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The id that this restore has printed on another machine. Default: a new one.")
  private @Nullable String id;

  @Override
  public Integer call() throws IOException {
    checkOptions();
    String cluster = id == null ? Ids.next() : id;
    if (dir != null) {
      LocalCluster.open(dir).restore(cluster, basePort);
    } else {
      List<String> addresses = NodeCommand.addresses(seeds);
      List<ConnectionFile> connections = files.stream().map(ConnectionFile::read).toList();
      // The files come first, so that none of them leads to the original once a copy can start.
      RestoredFolders.restore(
          folders,
          cluster,
          () -> {
            for (int i = 0; i < files.size(); i++) {
              ConnectionFile old = connections.get(i);
              old.of(cluster, addresses.isEmpty() ? old.addresses() : addresses)
                  .write(files.get(i));
            }
          });
    }
    System.out.println(cluster);
    System.err.println(
        dir != null
            ? "Start the cluster, and give its users the new connection file."
            : "Before the nodes start, each data folder needs `evenmatch cluster restore --id %s --data DIR`, unless this command had it."
                .formatted(cluster));
    System.err.println(ClusterResumeCommand.ADVICE);
    return 0;
  }

  private void checkOptions() {
    if (dir != null && (id != null || !folders.isEmpty() || !files.isEmpty())) {
      throw Failure.badInput("--dir goes without --data, --cluster and --id");
    }
    if (dir == null && files.isEmpty() && (id == null || folders.isEmpty())) {
      throw Failure.badInput("give --dir, or --cluster to draw an id, or --id with --data");
    }
    if ((basePort != null && dir == null) || (!seeds.isEmpty() && files.isEmpty())) {
      throw Failure.badInput("--base-port needs --dir, and --seeds needs --cluster");
    }
    if (id != null && !ClusterIds.isOrigin(id)) {
      throw Failure.badInput("--id takes the 16 digits that `cluster restore` has printed");
    }
  }
}
