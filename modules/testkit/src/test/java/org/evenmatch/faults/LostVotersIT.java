package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.faults.Harness.run;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A short run of {@code bin/fault-test} with {@code cluster recover}. */
class LostVotersIT {
  @Test
  void aRecoveryKeepsAllThatTheSurvivorsHold() throws IOException, InterruptedException {
    JsonNode summary = run("--seconds=0", "--episodes=1", "--records=9000", "--recoveries");
    assertThat(summary.at("/faults/recover").asInt()).isEqualTo(1);
  }
}
