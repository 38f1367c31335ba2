package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.faults.Harness.run;

import java.io.IOException;
import org.evenmatch.faults.Harness;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A short run of {@code bin/fault-test} with links that fail in part. */
class HalfCutLinksIT {
  @Test
  void jobsCommitBehindHalfCutLinks() throws IOException, InterruptedException {
    Harness.assumeNamespaces();

    JsonNode summary =
        run(
            "--seconds=0",
            "--episodes=4",
            "--records=9000",
            "--faults=port_cut,raft_cut,large_packets",
            "--require=port_cut,raft_cut,large_packets");
    assertThat(summary.get("faults").size()).isEqualTo(3);
  }
}
