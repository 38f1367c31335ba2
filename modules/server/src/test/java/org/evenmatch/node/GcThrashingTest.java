package org.evenmatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class GcThrashingTest {
  private final List<String> steps = new ArrayList<>();
  private final GcThrashing thrashing =
      new GcThrashing(() -> steps.add("shed"), () -> steps.add("end"));

  private void freeze(int glances) {
    IntStream.range(0, glances).forEach(_ -> thrashing.glance(4950, 5000));
  }

  @Test
  void aFrozenNodeShedsItsWorkAndEndsOnlyIfThatDoesNotHelp() {
    freeze(GcThrashing.GLANCES_TO_END - 1);
    thrashing.glance(2000, 5000);
    freeze(GcThrashing.GLANCES_TO_END - 1);
    assertThat(steps).containsOnly("shed");

    freeze(1);
    assertThat(steps).endsWith("end");
  }

  @Test
  void aLongPauseWithinOneCollectionIsNoFreeze() {
    thrashing.glance(640_000, 640_010);
    assertThat(steps).isEmpty();
  }
}
