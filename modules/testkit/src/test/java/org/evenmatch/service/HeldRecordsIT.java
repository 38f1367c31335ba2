package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Held records as an operator meets them. */
class HeldRecordsIT {

  @Test
  void theyAreShownAndSurviveABackup(@TempDir Path first, @TempDir Path second) throws IOException {
    // So many files that their ends are stored in a file.
    Path dump = Files.createDirectory(first.resolve("dump"));
    for (int part = 0; part < 12; part++) {
      Files.writeString(dump.resolve(part + ".csv"), "id,v\n%da,v\n%db,v\n".formatted(part, part));
    }
    String backup = first.resolve("backup").toString();
    String[] load = {"load", "d", dump.toString(), "--source=s", "--replace", "--json"};
    try (TestCluster cluster = TestCluster.start(first, 1);
        Client client = cluster.connect("cluster.yaml")) {
      assertThat(cluster.run(load).json().get("held").asInt()).isZero();
      Files.delete(dump.resolve("11.csv"));
      TestCluster.Result cut = cluster.run(load);
      assertThat(cut.json().get("held").asInt()).isEqualTo(2);
      assertThat(cut.err()).contains("Warning: s has 2 held records", "looks unfinished");
      assertThat(cluster.run("datasets").ok()).containsPattern("HELD +AGE.*\\nd +s +2 +0d 0h");
      assertThat(metrics(client))
          .contains(
              "evenmatch_held_records{dataset=\"d\",source=\"s\"} 2.0",
              "evenmatch_held_age_seconds{dataset=\"d\",source=\"s\"}");
      cluster.run("backup", backup).ok();
    }

    try (TestCluster cluster = TestCluster.start(second, 1)) {
      cluster.run("restore", backup).ok();
      assertThat(cluster.run("records", "d", "--held").ok().lines())
          .containsExactly("id,v", "s:11a,v", "s:11b,v");
      assertThat(cluster.run(load).json().get("held").asInt()).isEqualTo(2);
      Files.writeString(dump.resolve("0.csv"), "id,v\n0b,v\n");
      assertThat(cluster.run(load).json().get("removed").asInt()).isEqualTo(3);
      assertThat(cluster.run("undo", "d", "--source=s").err()).contains("2 held records");
      cluster.run("load", "d", dump.toString(), "--source=s", "--replace", "--whole").ok();
      assertThat(cluster.run("records", "d", "--held").ok().lines()).containsExactly("id,v");
    }
  }

  private static String metrics(Client client) {
    return client.call(
        ApiCall.forward("/metrics", null),
        answer -> new String(answer.body().readAllBytes(), StandardCharsets.UTF_8));
  }
}
