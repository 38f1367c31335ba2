package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.faults.Harness.run;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * A short run of {@code bin/fault-test} with backups, following, and every fault of a process or
 * its files.
 */
class FaultHarnessIT {
  @Test
  void keepsThePromisesUnderFaults() throws IOException, InterruptedException {
    JsonNode summary =
        run(
            "--seconds=60",
            "--episodes=2",
            "--records=9000",
            "--backups",
            "--follow",
            "--require=kill,pause,wipe,roll_back,corrupt,corrupt_metadata");
    assertThat(summary.get("jobs_under_faults").asInt()).isPositive();
    assertThat(summary.get("published_jobs").asInt()).isPositive();
    assertThat(summary.get("reverts_without_number").asInt()).isPositive();
    assertThat(summary.get("refused_reverts").asInt()).isPositive();
    assertThat(summary.get("rounds").asInt()).isGreaterThan(1);
    assertThat(summary.get("followed_reads").asInt()).isPositive();
    assertThat(summary.get("undos").asInt()).isPositive();
    assertThat(summary.get("merged_batches").asInt()).isPositive();
    assertThat(summary.get("faults").size()).isGreaterThan(1);
  }
}
