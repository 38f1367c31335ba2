package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.membership.Hello;
import org.evenmatch.node.NodeJvm;
import org.evenmatch.rpc.FreePorts;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a node's data folder as each released format version stored it. If this fails, a stored
 * format has changed: keep reading the old one.
 */
final class StoredClusterIT {
  static final String JOB =
      "{dataset: d, blocking: [[title]], compare: [{field: year, levels: [{exact: true, weight: 2}], else: -1}]}";

  // The jobs in version 5, whose ids skip ahead at a restart.
  static final String KEYED_JOB = "job-179941264001";
  static final String MARC_JOB = "job-179941264002";

  static String stored(int format) {
    return "modules/testkit/src/test/resources/stored-cluster-" + format + ".tar.gz";
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void keepsItsRecordsAndResultsAtANewAddress(int format, @TempDir Path scratch)
      throws IOException {
    try (TestCluster cluster = new TestCluster(scratch)) {
      start(cluster, format);
      Files.writeString(scratch.resolve("job.yaml"), JOB);

      String stored = format == 5 ? KEYED_JOB : "job-1";
      for (String job : List.of(stored, cluster.run("run", "job.yaml").ok().strip())) {
        cluster.run("verify", job).ok();
        assertThat(rows(cluster, "pairs", job))
            .containsExactlyInAnyOrder("a,b,2", "a,c,-1", "b,c,-1");
        assertThat(rows(cluster, "pairs", job, "--record", "c"))
            .containsExactlyInAnyOrder("a,c,-1", "b,c,-1");
        assertThat(rows(cluster, "pairs", job, "--record", "a", "--record", "b"))
            .containsExactlyInAnyOrder("a,b,2", "a,c,-1", "b,c,-1");
        assertThat(rows(cluster, "pairs", job, "--record", "b", "--min-score", "0"))
            .containsExactly("a,b,2");
        assertThat(rows(cluster, "pairs", job, "--record", "d")).as("a deleted record").isEmpty();
        assertThat(cluster.run("explain", job, "a", "c").ok()).contains("1815", "1816");
      }
    }
  }

  static void start(TestCluster cluster, int format) throws IOException {
    start(cluster, stored(format));
  }

  static void start(TestCluster cluster, String archive) throws IOException {
    cluster.shareCores();
    cluster.run("credentials", "create", "cluster/credentials").ok();
    TestCluster.system("tar", "-xzf", archive, "-C", cluster.dir().toString());
    new LocalSettings(1, FreePorts.find(2), 0, new NodeJvm(1, 512 * NodeJvm.MIB), true, List.of())
        .write(cluster.dir().resolve("local.properties"));
    cluster.cluster("restore").ok();
    cluster.cluster("start").ok();
  }

  static List<String> rows(TestCluster cluster, String... command) {
    return cluster.run(command).ok().lines().skip(1).map(row -> row.replace(".0", "")).toList();
  }

  /** Stores a cluster for a new format version. Run it in the project's folder. */
  public static void main(String[] args) throws IOException {
    Path scratch = Files.createTempDirectory("stored-cluster");
    Files.writeString(
        scratch.resolve("d.csv"),
        "id,title,year\na,Emma,1815\nb,Emma,1815\nc,Emma,1816\nd,Emma,1\n");
    Files.writeString(scratch.resolve("gone.txt"), "d\n");
    Files.writeString(scratch.resolve("job.yaml"), JOB);
    try (TestCluster cluster = TestCluster.start(scratch, 1)) {
      cluster.run("load", "d", "d.csv").ok();
      cluster.run("delete", "d", "gone.txt").ok();
      // The restart turns the log so far into a snapshot, so that both forms are stored.
      cluster.cluster("restart").ok();
      cluster.run("run", "job.yaml").ok();
      cluster.cluster("stop").ok();
      TestCluster.system(
          "tar",
          "-czf",
          stored(Hello.FORMAT),
          "-C",
          cluster.dir().toString(),
          "node1/identity",
          "node1/raft",
          "node1/store");
    }
    TestCluster.system("rm", "-rf", scratch.toString());
  }
}
