package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.evenmatch.metadata.Ancestry;
import org.junit.jupiter.api.Test;

final class GenerationStarterTest {
  private static final long NOW = 1_800_000_000_000L;

  @Test
  void startsFromOnePromiseDifferThoughTheClockIsBehindIt() {
    var random = new SplittableRandom(1);
    for (long promised : new long[] {NOW + 86_400_000, Ancestry.forcedAfter(NOW, NOW / 1000)}) {
      assertThat(
              LongStream.generate(() -> GenerationStarter.ballotAfter(promised, NOW, random))
                  .limit(200))
          .doesNotHaveDuplicates()
          .allMatch(ballot -> ballot > promised);
    }
  }
}
