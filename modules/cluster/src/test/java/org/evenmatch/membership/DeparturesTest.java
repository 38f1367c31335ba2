package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;

final class DeparturesTest {
  private static final Peer UP =
      new Peer(new Member("a", "a", "a:1", "", 1, 1), "first", true, true, false, 0);

  private long now = 1000;
  private Departures departures = new Departures(() -> now, List.of());

  @Test
  void aLeavingNodeIsAvoidedAndAStoppedOneIsDownAtOnce() {
    assertThat(hear("first", Phase.LEAVING, ""))
        .matches(peer -> peer.up() && peer.avoided() && !peer.resting());
    assertThat(hear("first", Phase.STOPPED, "")).matches(peer -> !peer.up() && peer.resting());
    assertThat(hear("first", Phase.READY, ""))
        .as("a late heartbeat")
        .matches(peer -> !peer.up() && peer.resting());
  }

  @Test
  void theRestLastsUntilTheNextProcessIsReady() {
    hear("first", Phase.STOPPED, "");
    assertThat(hear("second", Phase.STARTING, "").resting()).isTrue();
    assertThat(hear("second", Phase.READY, "").resting()).isFalse();
  }

  @Test
  void neitherANewLeaderNorAFailedStartProlongsTheRest() {
    Peer stopped = hear("first", Phase.STOPPED, "");
    now += Departures.REST.toMillis() - 1;
    departures = new Departures(() -> now, List.of(stopped));
    assertThat(hear("second", Phase.ENDED, "").resting()).isTrue();
    now++;
    assertThat(departures.describe(UP).resting()).isFalse();
  }

  @Test
  void aFaultyDiskDoesNotRest() {
    assertThat(hear("first", Phase.STOPPED, "fails").resting()).isFalse();
    assertThat(hear("second", Phase.ENDED, "")).matches(peer -> !peer.up() && !peer.resting());
  }

  private Peer hear(String boot, Phase phase, String diskFault) {
    departures.heard(UP.member().id(), boot, phase, diskFault.isEmpty());
    return departures.describe(UP);
  }
}
