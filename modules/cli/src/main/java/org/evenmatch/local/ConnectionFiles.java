package org.evenmatch.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;

/** The two connection files of a cluster: one that may do everything, and one that may read. */
public final class ConnectionFiles {
  private static final String FULL = "cluster.yaml";
  private static final String READ_ONLY = "read-only.yaml";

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

  private static void write(Path file, Path keys, String cluster, List<String> addresses, Role role)
      throws IOException {
    new ConnectionFile(
            cluster, addresses, Credentials.authority(keys), role.certificate(keys), role.key(keys))
        .write(file);
  }
}
