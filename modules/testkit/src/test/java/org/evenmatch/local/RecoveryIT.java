package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RecoveryIT {
  private static final int BATCHES = 3;

  @TempDir private Path scratch;

  @Test
  void anOldLogLosesNoBatchThatWasCompactedSince() throws IOException {
    try (TestCluster cluster = TestCluster.start(scratch, 5, 1, Map.of())) {
      recoverFromALogThatEndsAfterTheFirstBatch(cluster);

      String job = cluster.run("run", "job.yaml").ok().strip();
      assertThat(cluster.run("pairs", job).ok().lines().skip(1))
          .hasSize(BATCHES)
          .anyMatch(pair -> pair.contains("0a") && pair.contains("0b"));
    }
  }

  @Test
  void anOldLogLeavesASourceThatWasReplacedSinceReadable() throws IOException {
    try (TestCluster cluster = TestCluster.start(scratch, 5, 1, Map.of())) {
      recoverFromALogThatEndsAfterTheFirstBatch(cluster, "--replace");

      cluster.run("run", "job.yaml").ok();
    }
  }

  private void recoverFromALogThatEndsAfterTheFirstBatch(TestCluster cluster, String... options)
      throws IOException {
    List<String> nodes = cluster.nodes("up");
    load(cluster, 0, options);
    List<String> firstFiles = files(cluster, nodes);
    List<String> voters = cluster.nodes("voter");
    Runnable rollBack = cluster.backUp(voters.getFirst());
    for (int batch = 1; batch < BATCHES; batch++) {
      load(cluster, batch, options);
    }
    cluster.await(
        "the first batch is freed", _ -> Collections.disjoint(files(cluster, nodes), firstFiles));

    cluster.kill(nodes.toArray(String[]::new));
    for (String voter : voters) {
      Path folder = cluster.node(voter).dir();
      TestCluster.system("rm", "-rf", folder + "/raft", folder + "/checkpoint");
    }
    rollBack.run();
    // The old disk may happen to have the first batch.
    Path oldFiles = cluster.node(voters.getFirst()).dir().resolve("store/files");
    TestCluster.system("find", oldFiles.toString(), "-type", "f", "-delete");
    assertThat(cluster.cluster("start").err()).contains("cluster recover");
    var recovery = cluster.cluster("recover", "--force");
    recovery.ok();
    assertThat(recovery.err()).contains("a later checkpoint was used instead of that log");

    Files.writeString(scratch.resolve("job.yaml"), "{dataset: d, blocking: [[key]]}");
  }

  private void load(TestCluster cluster, int batch, String... options) throws IOException {
    Files.writeString(scratch.resolve("d.csv"), "id,key\n#a,#\n#b,#\n".replace("#", "" + batch));
    Stream<String> command = Stream.of("load", "d", "d.csv", "--source", "s");
    cluster.run(Stream.concat(command, Stream.of(options)).toArray(String[]::new)).ok();
  }

  private static List<String> files(TestCluster cluster, List<String> nodes) {
    return nodes.stream()
        .flatMap(node -> Stream.of(cluster.node(node).dir().resolve("store/files").toFile().list()))
        .toList();
  }
}
