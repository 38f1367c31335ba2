package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.local.TestCluster;
import org.evenmatch.membership.Address;
import org.evenmatch.rpc.FreePorts;
import org.evenmatch.security.Credentials;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No caller keeps the others from loading and exporting, on a node with room for three loads. */
@Timeout(120)
class SharedNodeIT {
  private static final ApiCall MERGED = ApiCall.get("datasets", "books", "merged", "parts");

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static String library;

  @BeforeAll
  static void publish() throws IOException {
    cluster = new TestCluster(folder);
    String port = "--base-port=" + FreePorts.find(10);
    cluster.cluster("start", "--nodes=1", "--tolerate=0", "--memory=512m", port).ok();
    Files.writeString(folder.resolve("a.csv"), "id,title\n1,Poems\n2,Poems\n");
    Files.writeString(
        folder.resolve("job.yaml"),
        "{dataset: books, blocking: [[title]], compare: [{field: title, levels: [{exact: true, weight: 1}]}]}");
    cluster.run("load", "books", "a.csv", "--source=other").ok();
    cluster.run("publish", cluster.run("run", "job.yaml").ok().strip()).ok();
    library =
        folder
            .resolve(
                cluster
                    .run("credentials", "add", "--source=lib", "--dataset=books", "--dataset=turns")
                    .ok()
                    .strip())
            .toString();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void oneLibrarysStalledUploadsLeaveRoomForOthers() throws Exception {
    List<Socket> uploads = new ArrayList<>();
    try {
      for (int i = 0; i < 40; i++) {
        uploads.add(begin(library, "/v1/datasets/books/batches?source=lib&file=a.csv"));
      }

      cluster.run("load", "books", "a.csv", "--source=other").ok();
    } finally {
      IOUtils.close(uploads.toArray(Socket[]::new));
    }
  }

  @Test
  void aLibrarysCertificatesShareItsOneTurnToLoad() throws IOException {
    String second =
        cluster
            .run("credentials", "add", "--source=lib", "--dataset=later", "--out=second")
            .ok()
            .strip();
    String load = "POST /v1/datasets/turns/batches?source=lib&file=a.csv";
    try (Socket stalled =
        send(
            library,
            load,
            "Content-Length: 5\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n")) {
      assertThat(stalled.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");

      cluster.run("load", "later", "a.csv", "--source=lib", "--cluster", second).ok();

      // The second load had to wait for the turn, so the first was cut off.
      assertThat(finish(stalled, "id\n1\n")).doesNotContain("HTTP/1.1 200");
    }
  }

  @Test
  void stalledUploadsOfMatchAndOfLabelsHoldNobodyUp() throws IOException {
    String operator = cluster.dir().resolve("cluster.yaml").toString();
    byte[] labels = "id_l,id_r\nother:1,other:2\n".getBytes(StandardCharsets.UTF_8);
    try (Client client = cluster.connect("cluster.yaml");
        var _ = begin(operator, "/v1/datasets/books/match?file=a.csv");
        var _ = begin(operator, "/v1/datasets/books/match?file=a.csv");
        var _ = begin(operator, "/v1/jobs/job-1/evaluations")) {
      assertThat(cluster.run("pairs", "job-1").ok()).hasLineCount(2);
      assertThat(
              client.json(ApiCall.post("jobs", "job-1", "evaluations").sending("text/csv", labels)))
          .isNotEmpty();
    }
  }

  @Test
  void eachCredentialHasItsOwnLimitOfExports() {
    ApiCall records = ApiCall.get("datasets", "books", "records", "parts");

    assertThat(granted(library, MERGED, 8)).isEqualTo(2);
    assertThat(granted("cluster.yaml", MERGED, 9)).isEqualTo(8);
    assertThat(granted("read-only.yaml", records, 65)).isEqualTo(64);
    assertThat(cluster.run("jobs", "--all").ok()).contains("export-", "merged-");
  }

  @Test
  void aLibraryCannotHoldAnothersExport() throws IOException {
    try (Client client = cluster.connect("cluster.yaml")) {
      String export = client.json(MERGED.with("source", "other")).get("export").asString();

      assertThat(answer(library, "POST /v1/exports/" + export + "/readers/x", ""))
          .startsWith("HTTP/1.1 404");
    }
  }

  @Test
  void aHeadRequestKeepsNoExport() throws IOException {
    String readOnly = cluster.dir().resolve("read-only.yaml").toString();
    for (int i = 0; i < 12; i++) {
      assertThat(answer(readOnly, "HEAD /v1/datasets/books/merged", "")).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void aLibraryOfAnotherClusterIsSentOn() throws IOException {
    String stranger =
        folder
            .resolve(
                cluster.run("credentials", "add", "--source=far", "--dataset=books").ok().strip())
            .toString();
    cluster.run("credentials", "revoke", "--source=far").ok();

    assertThat(answer(stranger, "GET /v1/position", "Evenmatch-Cluster: another\r\n"))
        .startsWith("HTTP/1.1 421");
    assertThat(answer(stranger, "GET /v1/position", "")).startsWith("HTTP/1.1 403");
  }

  private static long granted(String file, ApiCall call, int times) {
    String connection = cluster.dir().resolve(file).toString();
    return IntStream.range(0, times)
        .mapToObj(_ -> Uncheck.get(() -> answer(connection, "GET " + call.path(), "")))
        .filter(answer -> answer.startsWith("HTTP/1.1 200"))
        .count();
  }

  private static String answer(String file, String request, String headers) throws IOException {
    try (Socket socket = send(file, request, headers + "Connection: close\r\n\r\n")) {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static String finish(Socket request, String body) {
    try {
      request.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
      return new String(request.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException cut) {
      return cut.toString();
    }
  }

  private static Socket begin(String file, String target) throws IOException {
    return send(file, "POST " + target, "Content-Length: 1000\r\n\r\nid,title\n");
  }

  private static Socket send(String file, String request, String rest) throws IOException {
    ConnectionFile keys = ConnectionFile.read(Path.of(file));
    Address node = Address.parse(keys.addresses().getFirst());
    Socket socket =
        Credentials.load(keys.authority(), keys.certificate(), keys.key())
            .clientContext()
            .getSocketFactory()
            .createSocket(node.host(), node.port());
    socket
        .getOutputStream()
        .write((request + " HTTP/1.1\r\nHost: a\r\n" + rest).getBytes(StandardCharsets.UTF_8));
    return socket;
  }
}
