package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One storage node with two compute nodes. The fault harness replaces such nodes during jobs. */
final class ComputeNodesIT {
  private static final String JOB =
      """
      dataset: books
      blocking: [[title]]
      prior: 0
      compare: [{field: title, levels: [{exact: true, weight: 1}], else: 0}]
      """;

  @Test
  void computeNodesServeClientsAndAreNotMissed(@TempDir Path scratch) throws IOException {
    Files.writeString(scratch.resolve("books.csv"), "id,title\n1,Tides\n2,Tides\n3,Moss\n");
    Files.writeString(scratch.resolve("job.yaml"), JOB);
    try (TestCluster cluster = TestCluster.start(scratch, 1)) {
      cluster.cluster("start", "--compute=2").ok();
      assertThat(cluster.nodes("up")).containsExactly("node1", "node2", "node3");
      Path credentials = cluster.dir().resolve("credentials");
      LocalNode compute = cluster.node("node3");
      ConnectionFiles.write(
          scratch, credentials, cluster.admin().report().cluster(), List.of(compute.address()));

      cluster.run("load", "books", "books.csv", "--source=a", "--cluster=cluster.yaml").ok();
      String job = cluster.run("run", "job.yaml", "--cluster=cluster.yaml").ok().strip();
      String pairs = cluster.run("pairs", job, "--cluster=cluster.yaml").ok();
      assertThat(pairs.lines()).hasSize(2);
      assertThat(compute.dir().resolve("store/files")).isEmptyDirectory();
      assertThat(Files.readAllLines(scratch.resolve("cluster.yaml.nodes")).stream().skip(2))
          .as("the learned addresses")
          .containsExactly(cluster.node("node1").address());

      cluster.cluster("stop").ok();
      LocalNode storage = cluster.node("node1");
      TestCluster.Result turned =
          cluster.run(
              "node",
              "--role=compute",
              "--memory=512m",
              "--data=" + storage.dir(),
              "--credentials=" + credentials,
              "--listen=" + storage.address(),
              "--seeds=" + storage.address());
      assertThat(turned.exit()).isEqualTo(2);
      assertThat(turned.err()).contains("data folder of a storage node");

      cluster.cluster("start", "--compute=0").ok();
      assertThat(cluster.nodes("up")).containsExactly("node1");
      assertThat(cluster.run("pairs", job).ok()).isEqualTo(pairs);

      cluster.cluster("stop").ok();
      String restored = cluster.cluster("restore").ok().strip();
      assertThat(compute.dir().resolve("identity")).content().contains("cluster=" + restored);
    }
  }
}
