package org.evenmatch.durability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.durability.FleetState.ids;

import java.util.Map;
import org.junit.jupiter.api.Test;

class DurabilityPolicyTest {
  private final FleetState fleet = new FleetState("a1 a2 a3 b1 b2 c1");

  @Test
  void aFileInOneOfThreeZonesIsNotDurableEvenIfTheOthersSeemDown() {
    fleet.down.addAll(ids("b1 b2 c1"));
    assertThat(fleet.policy().isDurable(ids("a1 a2 a3"))).isFalse();
    assertThat(fleet.policy().isDurable(ids("a1 b1"))).isFalse();
    assertThat(fleet.policy().isDurable(ids("a1 a2 b1"))).isTrue();
  }

  @Test
  void unevenZonesConfirmNoFileWithinOneUntilFewerAreNamed() {
    FleetState uneven = new FleetState("a1 a2 a3 b1 c1");
    uneven.down.addAll(ids("b1 c1"));
    assertThat(uneven.policy().isDurable(ids("a1 a2 a3"))).isFalse();
    assertThat(uneven.policy().isDurable(ids("a1 a2 c1"))).isTrue();
    assertThat(new FleetState("a1 a2 a3 b1 b2").policy().isDurable(ids("a1 a2 a3"))).isTrue();
  }

  @Test
  void aFileInTwoZonesIsHealedOnlyWhileTheThirdIsDown() {
    assertThat(fleet.policy().isHealed(ids("a1 a2 b1"))).isFalse();
    fleet.down.add("c1");
    assertThat(fleet.policy().isHealed(ids("a1 a2 b1"))).isTrue();
  }

  @Test
  void aZonesOnlyCopyIsNotTrimmedWhileAnotherZoneHasTwo() {
    assertThat(fleet.policy().successors("c1", ids("a1 a2 b1"))).isEmpty();
    assertThat(fleet.policy().successors("a3", ids("a1 a2 b1 c1"))).isEqualTo(ids("a1 b1 c1"));
  }

  @Test
  void sharesAreAsEqualAsTheZonesAllow() {
    assertThat(shares("a1 a2 a3 a4")).isEqualTo(Map.of("a", 0.75));
    assertThat(shares("a1 a2 a3 a4 b1")).isEqualTo(Map.of("a", 0.5, "b", 1.0));
    assertThat(shares("a1 a2 a3 a4 b1 b2 c1")).isEqualTo(Map.of("a", 0.25, "b", 0.5, "c", 1.0));
    assertThat(shares("a1 a2 a3 a4 b1 b2 c1 d1"))
        .isEqualTo(Map.of("a", 0.25, "b", 0.5, "c", 0.5, "d", 0.5));
  }

  private static Map<String, Double> shares(String nodes) {
    return new FleetState(nodes).policy().shares(ids(nodes));
  }
}
