package org.evenmatch.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.faults.Harness.run;

import java.io.IOException;
import org.evenmatch.faults.Harness;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A short run of {@code bin/fault-test} in which most nodes fail, and lose their page caches. */
class PowerCutsIT {
  @Test
  void keepsAllThatWasConfirmed() throws IOException, InterruptedException {
    Harness.assumeLoopDevices();

    JsonNode summary =
        run("--seconds=0", "--records=9000", "--power-cuts", "--require=too_few,storm,restart_all");

    assertThat(summary.at("/faults/power_cut").asInt()).isGreaterThanOrEqualTo(3);
  }
}
