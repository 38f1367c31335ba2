package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Release;
import org.evenmatch.node.AdminClient;
import org.evenmatch.rpc.FreePorts;
import org.evenmatch.runtime.HiddenErrors;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three nodes are rolled to the next release, back and forth again, while a client works. */
@Timeout(value = 8, unit = TimeUnit.MINUTES)
final class RollingUpgradeIT {
  private static final int NODES = 3;

  /** With {@code -DgoingBack=3} the whole cluster goes back, which takes four more restarts. */
  private static final int GOING_BACK = Integer.getInteger("goingBack", 1);

  private final int port = FreePorts.find(3 * NODES);
  private final Map<Integer, Process> processes = new HashMap<>();
  private final HttpClient probes =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String seeds =
      IntStream.range(0, NODES).mapToObj(this::address).collect(Collectors.joining(","));

  @TempDir private Path scratch;
  private TestCluster commands;

  @AfterEach
  void stop() throws InterruptedException {
    for (Process process : processes.values()) {
      process.destroyForcibly().waitFor();
    }
    probes.close();
  }

  @Test
  void nodesCanGoBackUntilTheUpgradeAndNoRequestFails() throws Exception {
    commands = new TestCluster(scratch);
    Issuer.create(commands.dir(), List.of());
    for (int node = 0; node < NODES; node++) {
      start(node, false);
    }
    NewerRelease.build(scratch.resolve("newer"));
    await("the probes' port", () -> probe(0, "/health") == 200);
    assertThat(probe(0, "/ready")).as("without a cluster").isEqualTo(503);
    assertThat(probe(0, "/v1/cluster")).isEqualTo(404);
    commands
        .run(
            "cluster",
            "create",
            "--credentials=" + commands.dir(),
            "--seeds=" + seeds,
            "--tolerate=1")
        .ok();
    try (Client client = commands.connect("cluster.yaml");
        RecordedTraffic traffic = new RecordedTraffic(client)) {
      commands.run("cluster", "upgrade").ok();
      roll(0, true);
      assertThat(status().findValuesAsString("release"))
          .containsExactly(NewerRelease.NAME, Release.OWN.name(), Release.OWN.name());
      assertThat(commands.run("cluster", "upgrade").exit()).isEqualTo(3);
      roll(1, true);
      roll(2, true);
      traffic.awaitRound();
      // The older release now has to read what the newer one wrote as leader and as worker.
      for (int node = 0; node < GOING_BACK; node++) {
        roll(node, false);
      }
      assertThat(status().get("version").asInt()).isEqualTo(FormatVersion.NEWEST);
      for (int node = 0; node < GOING_BACK; node++) {
        roll(node, true);
      }
      assertThat(fileFormats()).containsOnly(1);
      assertThat(log(0)).doesNotContain(NewerRelease.APPLIED);

      commands.run("cluster", "upgrade").ok();

      await(
          "the new command",
          () ->
              IntStream.range(0, NODES).allMatch(node -> log(node).contains(NewerRelease.APPLIED)));
      traffic.awaitRound();
      traffic.check();
      assertThat(client.json(ApiCall.get("cluster")).get("version").asInt())
          .isEqualTo(NewerRelease.VERSION);
    }
    assertThat(fileFormats()).contains(2);
    terminateDuringALoad();
    start(0, false);
    assertThat(processes.get(0).waitFor()).as("the older release").isEqualTo(2);
    assertThat(log(0)).contains("has format version " + NewerRelease.VERSION);
    // Nobody can take over from these.
    terminate(1);
    terminate(2);
    IntStream.range(0, NODES).forEach(node -> HiddenErrors.search(log(node)));
  }

  /** Readiness alone must tell when the cluster can spare the next node. */
  private void roll(int node, boolean newer) throws IOException, InterruptedException {
    await(
        "all to be ready",
        () -> IntStream.range(0, NODES).allMatch(each -> probe(each, "/ready") == 200));
    long before = generation();
    terminate(node);
    start(node, newer);
    await("its readiness", () -> probe(node, "/ready") == 200);
    assertThat(generation()).as("the voters have kept their majority").isEqualTo(before);
  }

  /** The load has only this node, and no second try. */
  private void terminateDuringALoad() throws InterruptedException {
    ApiCall.Body body =
        new ApiCall.Body() {
          private boolean tried;

          @Override
          public String contentType() {
            return "text/csv";
          }

          @Override
          public void writeTo(OutputStream out) throws IOException {
            assertThat(tried).isFalse();
            tried = true;
            out.write("id\nfirst\n".getBytes(StandardCharsets.UTF_8));
            // More than the sockets can hold, so the node has begun to read.
            out.write("\n".repeat(32 << 20).getBytes(StandardCharsets.UTF_8));
            out.flush();
            processes.get(0).destroy();
            await("it to turn unready", () -> probe(0, "/ready") == 503);
            Threads.sleep(Duration.ofSeconds(1));
            out.write("second\n".getBytes(StandardCharsets.UTF_8));
          }
        };
    SSLContext tls = Credentials.load(commands.dir(), Role.CLIENT).clientContext();
    try (Client client = new Client(tls, List.of(address(0)), null, Duration.ofSeconds(30))) {
      new ChangeSender(client)
          .apply(ApiCall.post("datasets", "late", "batches").with("file", "a.csv").sending(body));
    }
    terminate(0);
  }

  private void terminate(int node) throws InterruptedException {
    Process process = processes.get(node);
    process.destroy();
    assertThat(process.waitFor()).as(() -> log(node)).isZero();
  }

  private void start(int node, boolean newer) throws IOException {
    ProcessBuilder command =
        commands.command(
            "node",
            "--name=n" + node,
            "--data=n" + node,
            "--credentials=" + commands.dir(),
            "--seeds=" + seeds,
            "--listen=" + address(node),
            "--probe-port=" + (port + 3 * node + 2),
            "--threads=1",
            "--memory=512m",
            "--crowded");
    if (newer) {
      command.environment().merge("CLASSPATH", "newer", (own, first) -> first + ":" + own);
    }
    command
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile(node).toFile()));
    processes.put(node, command.start());
  }

  /** It changes when all voters have to start again from their logs. */
  private long generation() {
    return new AdminClient(commands.dir(), List.of(seeds.split(",")))
        .awaitLeader()
        .leader()
        .orElseThrow()
        .leader()
        .generation();
  }

  private JsonNode status() {
    return commands.run("cluster", "status", "--json").json();
  }

  /** The version in the header of each stored copy. */
  private List<Integer> fileFormats() throws IOException {
    List<Integer> formats = new ArrayList<>();
    for (File file : scratch.resolve("n0/store/files").toFile().listFiles()) {
      try (InputStream in = new FileInputStream(file)) {
        ByteBuffer header = ByteBuffer.wrap(in.readNBytes(8));
        if (header.limit() == 8) {
          formats.add(header.getInt(4));
        }
      } catch (FileNotFoundException _) {
        // It was garbage.
      }
    }
    return formats;
  }

  private int probe(int node, String path) {
    URI url = URI.create("http://127.0.0.1:" + (port + 3 * node + 2) + path);
    return probes
        .sendAsync(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.discarding())
        .handle((answer, _) -> answer == null ? 0 : answer.statusCode())
        .join();
  }

  private void await(String what, BooleanSupplier done) {
    for (long start = System.nanoTime();
        !done.getAsBoolean();
        Threads.sleep(Duration.ofMillis(50))) {
      assertThat(Threads.since(start))
          .as(() -> "waiting for " + what + IntStream.range(0, NODES).mapToObj(this::log).toList())
          .isLessThan(Duration.ofMinutes(2));
    }
  }

  private String address(int node) {
    return "127.0.0.1:" + (port + 3 * node);
  }

  private Path logFile(int node) {
    return scratch.resolve("n" + node + ".log");
  }

  private String log(int node) {
    return Uncheck.get(() -> Files.readString(logFile(node), StandardCharsets.ISO_8859_1));
  }
}
