package org.evenmatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class SmallestHeapTest {
  @Test
  void survivorSpacesCannotGrowIntoTheHeapThatTheMetadatasLimitCountsOn() {
    assertThat(new NodeJvm(2, NodeJvm.LEAST_MEMORY).command(List.of()))
        .contains("-XX:+UseParallelGC", "-XX:MinSurvivorRatio=8");
  }
}
