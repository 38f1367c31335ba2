package org.evenmatch.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.faults.Harness.run;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * A short run of {@code bin/fault-test} on a grid, whose nodes relay for each other. Compute nodes
 * come and go, and the last episode takes a zone.
 */
class FailingRelaysIT {
  @Test
  void keepsThePromisesWhenRelaysFail() throws IOException, InterruptedException {
    JsonNode summary =
        run(
            Map.of("EVENMATCH_JAVA_OPTS", "-Devenmatch.directUpTo=0"),
            "--seconds=0",
            "--episodes=3",
            "--zones=3",
            "--compute=2",
            "--records=9000",
            "--faults=kill,pause",
            "--require=kill,pause,zone");
    assertThat(summary.get("jobs_under_faults").asInt()).isPositive();
    assertThat(summary.at("/faults/zone").asInt()).isEqualTo(1);
    assertThat(summary.at("/faults/churn").asInt()).isPositive();
  }
}
