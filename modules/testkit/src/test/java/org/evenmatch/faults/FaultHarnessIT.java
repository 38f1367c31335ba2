package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.evenmatch.faults.Harness.run;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Short runs of {@code bin/fault-test}. */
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
}
