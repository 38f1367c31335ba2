package org.evenmatch.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.membership.ClusterIds;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;

/** The two connection files of a cluster: one that may do everything, and one that may read. */
public final class ConnectionFiles {
  private static final String FULL = "cluster.yaml";
  private static final String READ_ONLY = "read-only.yaml";
  private static final int NODES_ADDED = 5;

  private ConnectionFiles() {}

  /** Whether the folder has either file. */
  public static boolean exist(Path folder) {
    return Files.exists(folder.resolve(FULL)) || Files.exists(folder.resolve(READ_ONLY));
  }

  /** The cluster's id is empty until it is created. */
  public static void write(Path folder, Path credentials, String cluster, List<String> addresses)
      throws IOException {
    write(folder.resolve(FULL), credentials, cluster, addresses, Role.CLIENT);
    write(folder.resolve(READ_ONLY), credentials, cluster, addresses, Role.READ_ONLY);
  }

  /**
   * Writes a recovered cluster's id into this file and the two standard ones beside it, where they
   * name the same cluster as this file, or the one that was recovered. Any other may have come from
   * another recovery, and still be in use. A file that lists none of the nodes gets a few.
   *
   * @param former the id of the cluster that was recovered
   * @param notes hears of each file that was changed or could not be, which stops no recovery
   */
  public static void followRecovery(
      Path given, String former, String cluster, List<String> nodes, Consumer<String> notes) {
    List<String> meant = List.of(ConnectionFile.read(given).cluster(), former);
    Set<Path> files =
        new LinkedHashSet<>(
            List.of(given.resolveSibling(READ_ONLY), given.resolveSibling(FULL), given));
    for (Path file : files) {
      if (Files.notExists(file)) {
        continue;
      }
      ConnectionFile old;
      try {
        old = ConnectionFile.read(file);
      } catch (Failure unreadable) {
        notes.accept(unreadable.getMessage() + "; it stays as it is.");
        continue;
      }
      boolean unnamed =
          old.cluster().isEmpty() && file.equals(given) && ClusterIds.since(cluster) > 0;
      if (unnamed
          || (meant.contains(old.cluster()) && ClusterIds.replaces(cluster, old.cluster()))) {
        notes.accept(rewrite(file, old, cluster, nodes));
      }
    }
  }

  /** Returns what the operator must know of it. */
  private static String rewrite(Path file, ConnectionFile old, String cluster, List<String> nodes) {
    List<String> addresses = new ArrayList<>(old.addresses());
    if (Collections.disjoint(addresses, nodes)) {
      nodes.stream().limit(NODES_ADDED).forEach(addresses::add);
    }
    try {
      old.of(cluster, addresses).write(file);
      return file + " now names the cluster " + cluster + "; give it to its users.";
    } catch (IOException e) {
      return "The cluster's id is now %s; put it into every connection file that names the old one. %s cannot be written, and %s: %s."
          .formatted(
              cluster,
              file,
              old.cluster().isEmpty() ? "needs no id" : "still names the old one",
              e);
    }
  }

  private static void write(Path file, Path keys, String cluster, List<String> addresses, Role role)
      throws IOException {
    new ConnectionFile(
            cluster, addresses, Credentials.authority(keys), role.certificate(keys), role.key(keys))
        .write(file);
  }
}
