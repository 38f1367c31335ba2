package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.security.Issuer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ConnectionOptionsTest {
  @Test
  void aStatedPatienceOutlastsAClusterThatIsDownFromTheStart(@TempDir Path folder)
      throws IOException {
    Issuer.create(folder, List.of());
    try (Socket refusing = new Socket()) {
      refusing.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Path file =
          Files.writeString(
              folder.resolve("cluster.yaml"),
              """
              version: 1
              addresses: ["127.0.0.1:%d"]
              authority: ca.pem
              certificate: client.pem
              key: client.key
              """
                  .formatted(refusing.getLocalPort()));
      ConnectionOptions options =
          CommandLine.populateCommand(new ConnectionOptions(), "--cluster=" + file, "--patience=6");
      try (Client client = options.client()) {
        long start = System.nanoTime();
        assertThatThrownBy(() -> client.json(ApiCall.get("jobs")))
            .hasMessageContaining("no node answers");
        assertThat(Duration.ofNanos(System.nanoTime() - start))
            .isGreaterThan(Duration.ofMillis(5_900));
      }
    }
  }
}
