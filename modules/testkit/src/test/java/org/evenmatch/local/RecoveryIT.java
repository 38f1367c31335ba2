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
      List<String> nodes = cluster.nodes("up");
      load(cluster, 0);
      List<String> firstFiles = files(cluster, nodes);
      List<String> voters = cluster.nodes("voter");
      Runnable rollBack = cluster.backUp(voters.getFirst());
      for (int batch = 1; batch < BATCHES; batch++) {
        load(cluster, batch);
      }
      cluster.await(
          "compaction frees the first batch",
          _ -> Collections.disjoint(files(cluster, nodes), firstFiles));

      cluster.kill(nodes.toArray(String[]::new));
      for (String voter : voters) {
        Path folder = cluster.node(voter).dir();
        TestCluster.system("rm", "-rf", folder + "/raft", folder + "/checkpoint");
      }
      rollBack.run();
      assertThat(cluster.cluster("start").err()).contains("cluster recover");
      cluster.cluster("recover").ok();

      Files.writeString(scratch.resolve("job.yaml"), "{dataset: d, blocking: [[key]]}");
      String job = cluster.run("run", "job.yaml").ok().strip();
      assertThat(cluster.run("pairs", job).ok().lines().skip(1))
          .hasSize(BATCHES)
          .anyMatch(pair -> pair.contains("0a") && pair.contains("0b"));
    }
  }

  private void load(TestCluster cluster, int batch) throws IOException {
    Files.writeString(scratch.resolve("d.csv"), "id,key\n#a,#\n#b,#\n".replace("#", "" + batch));
    cluster.run("load", "d", "d.csv", "--source", "s").ok();
  }

  private static List<String> files(TestCluster cluster, List<String> nodes) {
    return nodes.stream()
        .flatMap(node -> Stream.of(cluster.node(node).dir().resolve("store/files").toFile().list()))
        .toList();
  }
}
