package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.local.TestCluster;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.Threads;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes that are sent as curl sends them, without a position. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlainChangesIT {
  private static final String REPLACE =
      "POST /v1/datasets/%s/batches?format=csv&source=s&replace=true";
  private static final String CLOSE = "Connection: close\r\n";
  private static final String OLD = "id\nold\n";
  private static final String NEW = "id\n1\n2\n";

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static SSLContext tls;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, 3);
    tls = Credentials.load(cluster.dir().resolve("credentials"), Role.CLIENT).clientContext();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "drop, DELETE /v1/datasets/%s",
    "undo, POST /v1/datasets/%s/undo?source=s",
    "load, " + REPLACE,
    "delete, POST /v1/datasets/%s/deletions?source=s&format=csv"
  })
  void oneThatIsHeldOnItsWaySparesANewerLoad(String name, String change) throws IOException {
    assertThat(send(connect(1), REPLACE.formatted(name), "", OLD)).startsWith("HTTP/1.1 200");
    Socket held = connect(2);
    assertThat(send(connect(3), REPLACE.formatted(name), "", NEW)).startsWith("HTTP/1.1 200");

    String body = name.equals("load") || name.equals("delete") ? "id\n1\n" : "";
    assertThat(send(held, change.formatted(name), "", body)).startsWith("HTTP/1.1 409");
    assertThat(send(connect(1), "GET /v1/datasets/" + name, "", "")).contains("\"live\":2");
  }

  @ParameterizedTest
  @CsvSource({"GET /health, true", "GET /health, false", REPLACE + ", true", REPLACE + ", false"})
  void oneThatIsHeldBehindAnotherSparesANewerLoad(String first, boolean oneWrite)
      throws IOException {
    String name = "behind-" + first.length() + oneWrite;
    ByteArrayOutputStream both = new ByteArrayOutputStream();
    int node = Integer.parseInt(cluster.awaitLeader().substring("node".length())) % 3 + 1;
    try (Socket held = connect(node)) {
      assertThat(send(connect(1), REPLACE.formatted(name), "", NEW)).startsWith("HTTP/1.1 200");
      OutputStream out = oneWrite ? both : held.getOutputStream();
      cluster.pause("node" + node);
      try {
        out.write(request(first.formatted(name + "-other"), "", first.equals(REPLACE) ? OLD : ""));
        out.write(request(REPLACE.formatted(name), CLOSE, OLD));
        both.writeTo(held.getOutputStream());
      } finally {
        cluster.resume("node" + node);
      }
      assertThat(read(held)).startsWith("HTTP/1.1 ");
    }
    cluster.cluster("status", "--wait=60").ok();
    assertThat(send(connect(1), "GET /v1/datasets/" + name, "", "")).contains("\"live\":2");
  }

  @Test
  void oneAfterAnotherTheyAllApplyOnOneConnection() throws IOException {
    try (Socket socket = connect(1)) {
      for (int i = 0; i < 20; i++) {
        socket.getOutputStream().write(request(REPLACE.formatted("kept"), "", "id\n" + i + "\n"));
        assertThat(readAnswer(socket)).startsWith("HTTP/1.1 200").doesNotContain(CLOSE);
      }
    }
  }

  @Test
  void aRefusalOnAKeptConnectionCountsAsAnAnswer() throws IOException {
    try (Socket socket = connect(1)) {
      send(connect(1), REPLACE.formatted("refusal"), "", OLD);
      // Any delay gives an older position, so the answer must be well after that load.
      Threads.sleep(Duration.ofSeconds(2));
      socket.getOutputStream().write(request("GET /v1/datasets/none", "", ""));
      assertThat(readAnswer(socket)).startsWith("HTTP/1.1 404");

      assertThat(send(socket, REPLACE.formatted("refusal"), "", NEW)).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void aMultipartLoadWhoseEndComesLateKeepsItsConnection() throws IOException {
    String body =
        "--X\r\nContent-Disposition: form-data; name=f; filename=a.csv\r\n\r\nid\n1\n\r\n--X--\r\n";
    String type = "Content-Type: multipart/form-data; boundary=X\r\n";
    byte[] request = request(REPLACE.formatted("late-end"), type, body);
    try (Socket socket = connect(1)) {
      for (int load = 0; load < 2; load++) {
        socket.getOutputStream().write(request, 0, request.length - 2);
        Threads.sleep(Duration.ofSeconds(1));
        socket.getOutputStream().write(request, request.length - 2, 2);
        assertThat(readAnswer(socket)).startsWith("HTTP/1.1 200").doesNotContain(CLOSE);
      }
    }
  }

  @Test
  void oneThatWaitsInAPausedNodeSparesANewerLoad() throws IOException {
    int leader = Integer.parseInt(cluster.awaitLeader().substring("node".length()));
    int paused = leader % 3 + 1;
    String replace = REPLACE.formatted("paused");
    try (Socket late = connect(paused)) {
      late.getOutputStream().write(request("GET /health", "", ""));
      assertThat(late.getInputStream().read()).isNotNegative();
      cluster.pause("node" + paused);
      try {
        late.getOutputStream().write(request(replace, CLOSE, OLD));
        Files.writeString(folder.resolve("new.csv"), NEW);
        cluster.run("load", "paused", "new.csv", "--source=s", "--replace").ok();
      } finally {
        cluster.resume("node" + paused);
      }
      assertThat(read(late)).containsPattern("HTTP/1.1 (409|503)");
    }
    cluster.cluster("status", "--wait=60").ok();
    assertThat(send(connect(leader), "GET /v1/datasets/paused", "", "")).contains("\"live\":2");
  }

  @Test
  void oneAfterAnotherTheyAllApplyOnAnyNode() throws IOException {
    for (int i = 0; i < 30; i++) {
      assertThat(send(connect(1 + i % 3), REPLACE.formatted("each"), "", "id\n" + i + "\n"))
          .startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void oneThroughAProxyThatNamesItselfNeedsAPositionToUndoAnything() throws IOException {
    String via = "Via: 1.1 proxy\r\n";
    assertThat(send(connect(1), REPLACE.formatted("via"), via, NEW)).startsWith("HTTP/1.1 200");
    assertThat(send(connect(1), REPLACE.formatted("via"), via, OLD)).startsWith("HTTP/1.1 409");
  }

  @KnownIssue("a proxy that ends TLS, connects late and adds no header looks like a new client")
  @Test
  void oneThatASilentProxySendsOnANewConnectionSparesANewerLoad() throws IOException {
    String held = REPLACE.formatted("silent");
    send(connect(1), REPLACE.formatted("silent"), "", NEW);
    assertThat(send(connect(1), held, "", OLD)).startsWith("HTTP/1.1 409");
  }

  @KnownIssue("pipelined requests that are held and passed on one by one look like new ones")
  @Test
  void oneThatFollowsTheAnswerToAHeldRequestSparesANewerLoad() throws IOException {
    Socket held = connect(1);
    send(connect(1), REPLACE.formatted("singly"), "", NEW);
    held.getOutputStream().write(request("GET /health", "", ""));
    readAnswer(held);
    assertThat(send(held, REPLACE.formatted("singly"), "", OLD)).startsWith("HTTP/1.1 409");
  }

  @Test
  void aSourceOfABundleCanBeSentAloneUnderTheLongestKey() throws IOException {
    String key = "Idempotency-Key: " + "k".repeat(128) + ".249\r\n";
    assertThat(send(connect(1), REPLACE.formatted("key"), key, NEW)).startsWith("HTTP/1.1 200");
  }

  private static Socket connect(int number) throws IOException {
    Address node = Address.parse(cluster.node("node" + number).address());
    SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket(node.host(), node.port());
    socket.startHandshake();
    return socket;
  }

  private static String send(Socket socket, String line, String headers, String body)
      throws IOException {
    try (socket) {
      socket.getOutputStream().write(request(line, CLOSE + headers, body));
      return read(socket);
    }
  }

  private static byte[] request(String line, String headers, String body) {
    return "%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(line, headers, body.length(), body)
        .getBytes(StandardCharsets.UTF_8);
  }

  /** Reads one answer of a stated length, and returns its head. */
  private static String readAnswer(Socket socket) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) socket.getInputStream().readNBytes(1)[0]);
    }
    String length = head.toString().replaceFirst("(?s).*Content-Length: ([0-9]+).*", "$1");
    socket.getInputStream().skipNBytes(Long.parseLong(length));
    return head.toString();
  }

  private static String read(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
