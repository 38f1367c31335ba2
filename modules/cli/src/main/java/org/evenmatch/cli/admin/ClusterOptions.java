package org.evenmatch.cli.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.evenmatch.base.Failure;
import org.evenmatch.client.AddressCache;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.local.LocalCluster;
import org.evenmatch.local.LocalNode;
import org.evenmatch.membership.ClusterIds;
import org.evenmatch.node.AdminClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which an operator names a cluster, local or real. */
final class ClusterOptions {
  @Option(names = "--dir", paramLabel = "D", description = "The folder of a local cluster.")
  private @Nullable Path dir;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      defaultValue = "${env:EVENMATCH_CLUSTER}",
      description =
          "A connection file whose credentials folder also holds the node's key."
              + " Default: $EVENMATCH_CLUSTER.")
  private @Nullable Path file;

  /** The cluster, if its nodes are processes that `cluster start` made. */
  Optional<LocalCluster> local() throws IOException {
    if (dir != null) {
      return Optional.of(LocalCluster.open(dir));
    }
    Path beside = file().toAbsolutePath().resolveSibling("");
    return LocalCluster.exists(beside)
        ? Optional.of(LocalCluster.open(beside)).filter(this::isNamedByFile)
        : Optional.empty();
  }

  /** Another cluster's file may be kept in a local cluster's folder. */
  private boolean isNamedByFile(LocalCluster local) {
    Path own = local.connectionFile();
    if (Files.notExists(own)) {
      return true;
    }
    List<String> addresses = local.nodes().stream().map(LocalNode::address).toList();
    ConnectionFile given = ConnectionFile.read(file());
    ConnectionFile ours = ConnectionFile.read(own);
    // The folder's own file may have been pointed elsewhere too.
    boolean byId =
        !given.cluster().isEmpty()
            && !ours.cluster().isEmpty()
            && !Collections.disjoint(ours.addresses(), addresses);
    return byId
        ? ClusterIds.related(given.cluster(), ours.cluster())
        : !Collections.disjoint(given.addresses(), addresses);
  }

  LocalCluster requireLocal() throws IOException {
    return local().orElseThrow(() -> Failure.badInput("this works on a local cluster only"));
  }

  Path connectionFile() throws IOException {
    return dir == null ? file() : LocalCluster.open(dir).connectionFile();
  }

  AdminClient admin() throws IOException {
    Optional<LocalCluster> local = local();
    if (local.isPresent()) {
      local.get().requireOwnNodes();
      return local.get().admin();
    }
    ConnectionFile connection = ConnectionFile.read(file());
    AddressCache.Learned learned =
        new AddressCache(ConnectionFile.learnedBeside(file()), connection.addresses()).read();
    String cluster = connection.cluster().isEmpty() ? learned.cluster() : connection.cluster();
    return new AdminClient(
        connection.authority().resolveSibling(""),
        cluster,
        connection.addresses(),
        cluster.equals(learned.cluster()) ? learned.nodes() : List.of());
  }

  private Path file() {
    if (file == null) {
      throw Failure.badInput("name the cluster with --dir, --cluster or EVENMATCH_CLUSTER");
    }
    return file;
  }
}
