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

  public static void write(Path folder, Path credentials, List<String> addresses)
      throws IOException {
    write(folder.resolve("cluster.yaml"), credentials, addresses, Role.CLIENT);
    write(folder.resolve("read-only.yaml"), credentials, addresses, Role.READ_ONLY);
  }

  private static void write(Path file, Path keys, List<String> addresses, Role role)
      throws IOException {
    new ConnectionFile(
            addresses, Credentials.authority(keys), role.certificate(keys), role.key(keys))
        .write(file);
  }
}
