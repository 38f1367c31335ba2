package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.evenmatch.client.Call;
import org.evenmatch.client.Client;
import org.evenmatch.cluster.Address;
import org.evenmatch.cluster.Threads;
import org.evenmatch.local.TestCluster;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests without a key that wait in a paused node's socket while their client moves on. */
class LateRequestIT {
  @TempDir static Path folder;
  private static TestCluster cluster;
  private static SSLContext tls;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(folder, 3);
    tls = Credentials.load(cluster.dir().resolve("credentials"), Role.CLIENT).clientContext();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE, '', '', ''",
    "POST, /batches, ?format=csv&source=s&replace=true, id",
    "POST, /deletions, ?source=s, 1"
  })
  void spareANewerLoad(String method, String path, String query, String body) throws IOException {
    String leader = cluster.awaitLeader();
    String late = leader.equals("node1") ? "node2" : "node1";
    Address address = Address.parse(cluster.node(late).address());
    Call load =
        Call.post("datasets", "d", "batches")
            .with("format", "csv")
            .with("source", "s")
            .with("replace", true)
            .sending("text/csv", "id\n1\n".getBytes(StandardCharsets.UTF_8));
    try (Client client = client(leader);
        Client lateNode = client(late)) {
      try (Socket socket = tls.getSocketFactory().createSocket(address.host(), address.port())) {
        send(socket, "GET /health", "");
        socket.getInputStream().read(new byte[4096]);
        cluster.pause(late);
        send(socket, method + " /v1/datasets/d" + path + query, body);
        // Closing a TLS socket waits this long for the other side.
        socket.setSoTimeout(1);
      }
      client.json(load);
      Object loaded = client.json(Call.get("datasets", "d"));
      cluster.resume(late);

      String answered = "evenmatch_api_requests_total{route=\"/v1/datasets/{dataset}" + path + "\"";
      while (!metrics(lateNode).contains(answered)) {
        Threads.sleep(Duration.ofMillis(20));
      }
      assertThat((Object) client.json(Call.get("datasets", "d"))).isEqualTo(loaded);
    }
  }

  private static Client client(String node) {
    return new Client(tls, List.of(cluster.node(node).address()), Duration.ofMinutes(1));
  }

  private static String metrics(Client node) {
    return node.call(
        Call.forward("/metrics", null),
        answer -> new String(answer.body().readAllBytes(), StandardCharsets.UTF_8));
  }

  private static void send(Socket socket, String request, String body) throws IOException {
    String head = " HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length() + "\r\n\r\n";
    socket.getOutputStream().write((request + head + body).getBytes(StandardCharsets.UTF_8));
  }
}
