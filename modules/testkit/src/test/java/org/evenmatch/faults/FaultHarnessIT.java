package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A short run of {@code bin/fault-test}. It leaves its history and logs under {@code target}. */
class FaultHarnessIT {
  @Test
  void keepsThePromisesUnderFaults() throws IOException, InterruptedException {
    JsonNode summary = run("--seconds=60", "--episodes=2", "--records=9000");
    assertThat(summary.get("jobs_under_faults").asInt()).isPositive();
    assertThat(summary.get("undos").asInt()).isPositive();
    assertThat(summary.get("merged_batches").asInt()).isPositive();
    assertThat(summary.get("faults").size()).isGreaterThan(1);
  }

  @Test
  void jobsCommitBehindHalfCutLinks() throws IOException, InterruptedException {
    assumeThat(new ProcessBuilder("sh", "-c", "unshare --net nft list ruleset").start().waitFor())
        .as("network namespaces")
        .isZero();
    JsonNode summary =
        run(
            "--seconds=0",
            "--episodes=4",
            "--records=9000",
            "--faults=port_cut,raft_cut,large_packets");
    assertThat(summary.get("faults").size()).isEqualTo(3);
  }

  @Test
  void keepsThePromisesWhenRelaysFail() throws IOException, InterruptedException {
    JsonNode summary =
        run(
            Map.of("EVENMATCH_JAVA_OPTS", "-Devenmatch.directUpTo=0"),
            "--seconds=0",
            "--episodes=2",
            "--records=9000",
            "--faults=kill,pause");
    assertThat(summary.get("jobs_under_faults").asInt()).isPositive();
  }

  private static JsonNode run(String... options) throws IOException, InterruptedException {
    return run(Map.of(), options);
  }

  private static JsonNode run(Map<String, String> environment, String... options)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(Path.of("target"), "faults-");
    List<String> command =
        new ArrayList<>(List.of("bin/fault-test", "--dir=" + folder, "--seed=1", "--runners=1"));
    command.addAll(List.of(options));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    process.getInputStream().transferTo(System.out);
    assertThat(process.waitFor()).as("the exit code of the run in %s", folder).isZero();
    return History.JSON.readTree(folder.resolve("summary.json"));
  }
}
