package org.evenmatch.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Commands whose requests wait in a proxy while a newer load is confirmed. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LateRequestIT {
  @TempDir static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, 1);
    Files.writeString(folder.resolve("old.csv"), "id,v\n1,old\n2,old\n,bad\n");
    // It has no flaw, so only the order keeps it from removing records.
    Files.writeString(folder.resolve("sound.csv"), "id,v\n1,old\n2,old\n");
    Files.writeString(folder.resolve("dump.csv"), "id,v\n1,old\n2,old\n3,é\n", ISO_8859_1);
    Files.writeString(folder.resolve("new.csv"), "id,v\n1,new\n");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  static Stream<String> changes() {
    return Stream.of(
        "drop dataset %s",
        "undo %s --source=s",
        "load %s dump.csv --source=s --replace --rejects=rejects.csv",
        "delete %s new.csv --source=s");
  }

  @ParameterizedTest
  @MethodSource("changes")
  void oneThatWasGivenUpSparesIt(String command) throws Exception {
    // A data set of its own has too few batches for compaction to change its description.
    String name = command.split(" ", 2)[0];
    cluster.run("load", name, "new.csv", "--source=s").ok();
    try (HoldingProxy proxy = proxy()) {
      Process late = startBehind(proxy, command.formatted(name));
      late.destroyForcibly().waitFor();
      cluster.run("load", name, "new.csv", "--source=s").ok();
      String loaded = cluster.run("datasets", name, "--json").ok();

      assertThat(proxy.release()).startsWith("HTTP/1.1 409");
      assertThat(cluster.run("datasets", name, "--json").ok()).isEqualTo(loaded);
    }
  }

  @Test
  void oneThatStillWaitsIsConfirmedWithoutSendingItsFilesAgain() throws Exception {
    try (HoldingProxy proxy = proxy()) {
      Process slow = startBehind(proxy, "load e old.csv --rejects=rejects.csv");
      cluster.run("load", "e", "new.csv").ok();

      assertThat(proxy.release()).startsWith("HTTP/1.1 409");
      assertThat(slow.errorReader().readAllAsString())
          .contains("1 added, 1 replaced, 0 removed; 1 rejected; 2 now live");
      assertThat(slow.waitFor()).isZero();
      assertThat(proxy.changes).hasSize(2).last().asString().contains("/uploads/");
      assertThat(Files.readString(folder.resolve("rejects.csv"))).contains("line 4");
    }
  }

  @Test
  void thoseThatWereGivenUpSpareLoadsThatCompactionHasMerged() throws Exception {
    cluster.run("load", "merged", "new.csv", "--source=s").ok();
    List<HoldingProxy> proxies = new ArrayList<>();
    try {
      for (String command : changes().toList()) {
        proxies.add(proxy());
        String late = command.formatted("merged").replace("dump.csv", "sound.csv");
        startBehind(proxies.getLast(), late).destroyForcibly().waitFor();
      }
      loadUntilMerged("merged");

      for (HoldingProxy proxy : proxies) {
        assertThat(proxy.release()).as("%s", proxy.changes).startsWith("HTTP/1.1 409");
      }
      Files.writeString(folder.resolve("job.yaml"), "{dataset: merged, blocking: [[v]]}");
      String job = cluster.run("run", "job.yaml").ok().strip();
      assertThat(cluster.run("pairs", job).ok().lines().skip(1))
          .as("the pairs of the six new records")
          .hasSize(15);
    } finally {
      for (HoldingProxy proxy : proxies) {
        proxy.close();
      }
    }
  }

  @Test
  void oneThatStillWaitsIsCountedAgainstTheMergedBatches() throws Exception {
    cluster.run("load", "waits", "new.csv", "--source=s").ok();
    try (HoldingProxy proxy = proxy()) {
      Process slow = startBehind(proxy, "load waits old.csv --source=s --rejects=waits.csv");
      loadUntilMerged("waits");

      assertThat(proxy.release()).startsWith("HTTP/1.1 409");
      assertThat(slow.errorReader().readAllAsString())
          .contains("1 added, 1 replaced, 0 removed; 1 rejected; 7 now live");
      assertThat(slow.waitFor()).isZero();
    }
  }

  /**
   * Adds five records in as many batches, which are too many for compaction to wait for a pause.
   */
  private static void loadUntilMerged(String dataset) throws IOException {
    for (String id : List.of("a", "b", "c", "d", "e")) {
      Files.writeString(folder.resolve("more.csv"), "id,v\n" + id + ",new\n");
      cluster.run("load", dataset, "more.csv", "--source=s").ok();
    }
    cluster.await(
        "compaction",
        _ -> cluster.run("datasets", dataset, "--json").json().get("batches").size() == 2);
  }

  private static HoldingProxy proxy() throws Exception {
    return new HoldingProxy(cluster.dir().resolve("credentials"), cluster.node("node1").address());
  }

  private static Process startBehind(HoldingProxy proxy, String command) throws IOException {
    ConnectionFile direct = ConnectionFile.read(cluster.dir().resolve("cluster.yaml"));
    Path file = folder.resolve("proxy.yaml");
    new ConnectionFile(
            "", List.of(proxy.address()), direct.authority(), direct.certificate(), direct.key())
        .write(file);
    Process process = cluster.command((command + " --cluster=proxy.yaml").split(" ", -1)).start();
    proxy.held.join();
    return process;
  }
}
