package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.faults.Harness.run;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A short run of {@code bin/fault-test} with faults of every kind. */
class FaultHarnessIT {
  @Test
  void keepsThePromisesUnderFaults() throws IOException, InterruptedException {
    JsonNode summary = run("--seconds=60", "--episodes=2", "--records=9000", "--backups");
    assertThat(summary.get("jobs_under_faults").asInt()).isPositive();
    assertThat(summary.get("published_jobs").asInt()).isPositive();
    assertThat(summary.get("undos").asInt()).isPositive();
    assertThat(summary.get("merged_batches").asInt()).isPositive();
    assertThat(summary.get("faults").size()).isGreaterThan(1);
  }
}
