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
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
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

/** Changes that are sent as curl sends them. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlainChangesIT {
  private static final String REPLACE =
      "POST /v1/datasets/%s/batches?format=csv&source=s&replace=true&whole=true";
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
    replace(name, NEW);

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
      replace(name, NEW);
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
  void additionsNeedNoPosition() throws IOException {
    String add = "POST /v1/datasets/kept/batches?format=csv&source=s";
    try (Socket socket = connect(1)) {
      for (int i = 0; i < 20; i++) {
        socket.getOutputStream().write(request(add, "", "id\n" + i + "\n"));
        assertThat(readAnswer(socket)).startsWith("HTTP/1.1 200").doesNotContain(CLOSE);
      }
    }
  }

  @Test
  void aRefusalSaysWhatToSend() throws IOException {
    replace("refusal", OLD);
    String load = send(connect(1), REPLACE.formatted("refusal"), "", NEW);
    assertThat(load).startsWith("HTTP/1.1 409").contains("without a position");
    String confirm = load.replaceFirst("(?s).*send (POST \\S+) without a body.*", "$1");
    assertThat(send(connect(2), confirm, "", "")).startsWith("HTTP/1.1 200").contains("\"live\":2");
    assertThat(send(connect(2), confirm, "", "")).contains("409", "repeat the first request");

    String drop = send(connect(1), "DELETE /v1/datasets/refusal", "", "");
    String query = drop.replaceFirst("(?s).*repeat the request with (position=[0-9]+).*", "$1");
    assertThat(send(connect(3), "DELETE /v1/datasets/refusal?" + query, "", ""))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void aPositionOfAnotherClusterGetsNoNewOne() throws IOException {
    replace("foreign", NEW);
    long foreign = new PositionCodec(() -> "another", _ -> true).of(1);
    for (String change : List.of("DELETE /v1/datasets/foreign?", REPLACE.formatted("new") + "&")) {
      assertThat(send(connect(2), change + "position=" + foreign, "", OLD))
          .startsWith("HTTP/1.1 421")
          .doesNotContain("\"position\"");
    }
    assertThat(send(connect(1), "GET /v1/datasets/foreign", "", "")).contains("\"live\":2");
    assertThat(send(connect(1), "GET /v1/datasets/new", "", "")).startsWith("HTTP/1.1 404");
  }

  @Test
  void aMultipartLoadWhoseEndComesLateKeepsItsConnection() throws IOException {
    String body =
        "--X\r\nContent-Disposition: form-data; name=f; filename=a.csv\r\n\r\nid\n1\n\r\n--X--\r\n";
    String type = "Content-Type: multipart/form-data; boundary=X\r\n";
    try (Socket socket = connect(1)) {
      for (int load = 0; load < 2; load++) {
        byte[] request = request(REPLACE.formatted("late-end") + position(1), type, body);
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
        cluster.run("load", "paused", "new.csv", "--source=s", "--replace", "--whole").ok();
      } finally {
        cluster.resume("node" + paused);
      }
      assertThat(read(late)).containsPattern("HTTP/1.1 (409|503)");
    }
    cluster.cluster("status", "--wait=60").ok();
    assertThat(send(connect(leader), "GET /v1/datasets/paused", "", "")).contains("\"live\":2");
  }

  @Test
  void withPositionsTheyAllApplyOnAnyNode() throws IOException {
    for (int i = 0; i < 30; i++) {
      assertThat(
              send(
                  connect(1 + i % 3),
                  REPLACE.formatted("each") + position(1 + i % 2),
                  "",
                  "id\n" + i + "\n"))
          .startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void oneThatASilentProxySendsOnANewConnectionSparesANewerLoad() throws IOException {
    String held = REPLACE.formatted("silent");
    send(connect(1), REPLACE.formatted("silent"), "", NEW);
    assertThat(send(connect(1), held, "", OLD)).startsWith("HTTP/1.1 409");
  }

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

  private static void replace(String name, String rows) throws IOException {
    assertThat(send(connect(3), REPLACE.formatted(name) + position(1), "", rows))
        .startsWith("HTTP/1.1 200");
  }

  private static String position(int node) throws IOException {
    String answer = send(connect(node), "GET /v1/position", "", "");
    return "&position=" + answer.replaceFirst("(?s).*\"position\":([0-9]+).*", "$1");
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
