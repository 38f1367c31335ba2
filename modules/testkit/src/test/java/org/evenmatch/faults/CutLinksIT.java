package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.evenmatch.faults.Harness.run;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A short run of {@code bin/fault-test} with partitions, a slow link and a full disk. */
class CutLinksIT {
  private static final String FAULTS = "isolate,deaf,mute,unreachable,cut_links,fill,slow,no_calls";

  @Test
  void keepsThePromises() throws IOException, InterruptedException {
    Harness.assumeNamespaces();
    assumeThat(Delay.available()).as("vde_switch and wirefilter").isTrue();

    JsonNode summary = run("--seconds=0", "--records=9000", "--require=" + FAULTS);

    assertThat(summary.get("faults").propertyNames()).contains(FAULTS.split(","));
  }
}
