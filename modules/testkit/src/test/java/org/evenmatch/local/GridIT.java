package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evenmatch.membership.Grid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Nine nodes in three rows, with one copy of each file, so that only the grid gives them peers. */
final class GridIT {
  @Test
  void aJobsWorkersTalkOnlyToTheirRowsColumnsAndTheLeader(@TempDir Path scratch)
      throws IOException {
    Map<String, String> options = Map.of("EVENMATCH_JAVA_OPTS", "-D" + Grid.DIRECT_UP_TO + "=0");
    try (TestCluster cluster = TestCluster.start(scratch, 9, 0, options)) {
      JsonNode night = cluster.run("generate", "--scale=0.0001", "--out=night").json();
      List<String> load =
          new ArrayList<>(
              List.of("load", "night", "--source-pattern=([^/]+?)(?:-part[0-9]+)?[.]jsonl$"));
      try (Stream<Path> files = Files.walk(scratch.resolve("night"))) {
        files.map(Path::toString).filter(name -> name.endsWith(".jsonl")).forEach(load::add);
      }
      cluster.run(load.toArray(String[]::new)).ok();
      String job = cluster.run("run", "night/job.yaml").ok().strip();

      JsonNode report = cluster.run("report", job, "--json").json();
      assertThat(report.get("pairs").asLong()).isEqualTo(night.get("pairs").asLong());
      String leader = cluster.awaitLeader();
      assertThat(report.get("workers").valueStream())
          .hasSize(9)
          .filteredOn(worker -> !worker.get("name").asString().equals(leader))
          .allSatisfy(worker -> assertThat(worker.get("peers").asInt()).isBetween(2, 5));
      cluster.run("verify", job).ok();
    }
  }
}
