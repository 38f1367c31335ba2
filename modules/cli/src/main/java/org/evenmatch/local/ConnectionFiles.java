package org.evenmatch.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;

/** The two connection files of a cluster: one that may do everything, and one that may read. */
public final class ConnectionFiles {
  private ConnectionFiles() {}

  /** The cluster's id is empty until it is created. */
  public static void write(Path folder, Path credentials, String cluster, List<String> addresses)
      throws IOException {
    write(folder.resolve("cluster.yaml"), credentials, cluster, addresses, Role.CLIENT);
    write(folder.resolve("read-only.yaml"), credentials, cluster, addresses, Role.READ_ONLY);
  }

  private static void write(Path file, Path keys, String cluster, List<String> addresses, Role role)
      throws IOException {
    new ConnectionFile(
            cluster, addresses, Credentials.authority(keys), role.certificate(keys), role.key(keys))
        .write(file);
  }
}
