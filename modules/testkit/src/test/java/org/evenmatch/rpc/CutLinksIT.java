package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.faults.Harness.run;

import java.io.IOException;
import org.evenmatch.faults.Harness;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A short run of {@code bin/fault-test} with partitions, a slow link and a full disk. */
class CutLinksIT {
  private static final String FAULTS = "isolate,deaf,mute,unreachable,cut_links,fill,slow,no_calls";

  @Test
  void keepsThePromises() throws IOException, InterruptedException {
    Harness.assumeNamespaces();
    Harness.assume("command -v vde_switch && command -v wirefilter");

    JsonNode summary = run("--seconds=0", "--records=9000", "--require=" + FAULTS);

    assertThat(summary.get("faults").propertyNames()).contains(FAULTS.split(","));
  }
}
