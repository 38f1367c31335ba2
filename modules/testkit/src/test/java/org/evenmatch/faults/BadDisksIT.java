package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.faults.Harness.run;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A short run of {@code bin/fault-test} in which disks fail under running nodes. */
class BadDisksIT {
  @Test
  void jobsAndCompactionGoOnBesideDeadAndStalledDisks() throws IOException, InterruptedException {
    Harness.assumeLoopDevices();

    JsonNode summary =
        run("--seconds=0", "--episodes=4", "--records=9000", "--faults=dead_disk,stalled_disk");
    assertThat(summary.at("/faults/dead_disk").asInt()).isEqualTo(2);
    assertThat(summary.at("/faults/stalled_disk").asInt()).isEqualTo(2);
  }
}
