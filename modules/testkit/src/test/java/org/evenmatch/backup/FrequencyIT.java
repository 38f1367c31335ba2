package org.evenmatch.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every command that compares records gets the job's counts, also after a drop and a restore. */
class FrequencyIT {
  private static final String JOB =
      """
      dataset: d
      blocking: [[title]]
      threshold: 2
      entities: {apart_below: 0}
      compare:
        - field: title
          levels: [{exact: true, rarer_than: 3, weight: 7.5}, {exact: true, weight: 2.25}]
          else: -5
      """;

  @Test
  void theCountsFollowAJobAndItsPublication(@TempDir Path one, @TempDir Path other)
      throws IOException {
    String job = Files.writeString(one.resolve("job.yaml"), JOB).toString();
    String rows =
        IntStream.range(0, 400)
            .mapToObj(n -> n + ",t" + n / 2 + "\n")
            .collect(Collectors.joining("", "id,title\n", ""));
    String all = Files.writeString(one.resolve("all.csv"), rows).toString();
    String more = Files.writeString(one.resolve("more.csv"), "id,title\n400,t0\n").toString();
    String place = one.resolve("backups").toString();

    try (TestCluster cluster = TestCluster.start(one, 1)) {
      cluster.run("load", "d", all, "--source", "s").ok();
      assertThat(cluster.run("preview", job, "--json").json().get("pairs").asInt()).isEqualTo(200);
      String first = cluster.run("run", job).ok().strip();
      assertThat(score(cluster, first)).isEqualTo(7.5);

      cluster.run("load", "d", more, "--source", "s").ok();
      String second = cluster.run("run", job).ok().strip();
      assertThat(cluster.run("report", second, "--json").json().get("parent").asString())
          .isEqualTo(first);
      assertThat(score(cluster, first)).isEqualTo(7.5);
      cluster.run("drop", "job", first).ok();
      assertThat(score(cluster, second)).isEqualTo(2.25);
      cluster.run("verify", second).ok();
      cluster.run("publish", second).ok();
      cluster.run("drop", "job", second).ok();
      cluster.run("backup", place).ok();
    }

    try (TestCluster cluster = TestCluster.start(other, 1);
        Client client = cluster.connect("cluster.yaml")) {
      cluster.run("restore", place).ok();

      assertThat(cluster.run("match", "d", more, "--source", "new").ok().lines().skip(1))
          .hasSize(3)
          .allMatch(row -> row.endsWith(",2.25"));
      ApiCall comparison =
          ApiCall.get("datasets", "d", "published", "comparison")
              .with("id_l", "s:0")
              .with("id_r", "s:1");
      assertThat(client.json(comparison).get("score").asDouble()).isEqualTo(2.25);

      cluster.run("delete", "d", all, "--source", "s").ok();
      cluster.run("delete", "d", more, "--source", "s").ok();
      String empty = cluster.run("run", job).ok().strip();
      assertThat(cluster.run("report", empty, "--json").json().get("records").asInt()).isZero();
    }
  }

  private static double score(TestCluster cluster, String job) {
    return cluster.run("explain", job, "s:0", "s:1", "--json").json().get("score").asDouble();
  }
}
