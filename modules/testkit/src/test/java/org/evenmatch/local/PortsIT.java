package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.evenmatch.membership.Address;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Who can reach the two ports of a local cluster's voter. */
final class PortsIT {
  @TempDir static Path scratch;
  private static TestCluster cluster;
  private static int port;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(scratch, 1);
    port = Address.parse(cluster.node("node1").address()).port();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void onlyANodeGetsAnAnswerFromRaft() throws Exception {
    Path keys = cluster.dir().resolve("credentials");
    Credentials node = Credentials.load(keys, Role.NODE);
    assertThat(hearFromRaft(node.clientContext())).isNotNegative();

    Path foreign = scratch.resolve("foreign");
    Issuer.create(foreign, List.of());
    Credentials stranger =
        Credentials.load(
            Credentials.authority(keys), Role.NODE.certificate(foreign), Role.NODE.key(foreign));
    SSLContext anonymous = SSLContext.getInstance(Credentials.PROTOCOL);
    anonymous.init(null, new TrustManager[] {node.trustNodes()}, null);
    for (SSLContext caller :
        List.of(
            anonymous,
            stranger.clientContext(),
            Credentials.load(keys, Role.CLIENT).clientContext(),
            Credentials.load(keys, Role.READ_ONLY).clientContext())) {
      assertThatThrownBy(() -> hearFromRaft(caller))
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void bothPortsListenOnLoopbackOnly() throws IOException {
    List<String> sockets = new ArrayList<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      sockets.addAll(Files.exists(table) ? Files.readAllLines(table) : List.of());
    }
    for (int listened : List.of(port, port + 1)) {
      assertThat(sockets)
          .map(line -> line.strip().split("\\s+", -1))
          .filteredOn(
              cells -> cells[1].endsWith(":%04X".formatted(listened)) && cells[3].equals("0A"))
          .singleElement()
          .satisfies(cells -> assertThat(cells[1]).contains("0100007F:"));
    }
  }

  /** The first byte of the server's HTTP/2 greeting. */
  private static int hearFromRaft(SSLContext tls) throws IOException {
    try (SSLSocket socket =
        (SSLSocket)
            tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port + 1)) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {"h2"});
      socket.setSSLParameters(parameters);
      socket.setSoTimeout(60_000);
      return new DataInputStream(socket.getInputStream()).readUnsignedByte();
    }
  }
}
