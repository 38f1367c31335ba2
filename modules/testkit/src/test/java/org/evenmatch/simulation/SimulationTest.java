package org.evenmatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void keepsEveryInvariant() {

    assertThat(Simulation.play(0, 300))
        .containsKeys("dropped", "doubled", "late", "crash", "pause", "election", "power loss")
        .containsKeys("wipe", "old disk", "lost file", "rewind", "trimmed", "false suspicion")
        .containsKeys("zone down", "zone wiped", "spread", "balanced", "expired copy", "rejoin")
        .containsKeys("committed", "cancelled", "failed", "drop", "read");
  }

  @Test
  void aSeedAlwaysPlaysTheSame() {
    for (long seed = 0; seed < 20; seed++) {
      for (FaultProfile profile : FaultProfile.of(seed)) {
        assertThat(new World(seed, profile).play()).isEqualTo(new World(seed, profile).play());
      }
    }
  }
}
