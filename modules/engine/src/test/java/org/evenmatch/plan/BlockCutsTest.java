package org.evenmatch.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.Key;
import org.junit.jupiter.api.Test;

class BlockCutsTest {
  private static final int MEMBER_WEIGHT = 128;
  private static final Granularity RUNS_OF_5000 =
      new Granularity(500, 1 << 20, 5000 * MEMBER_WEIGHT, 1, 1, 1);

  @Test
  void allStretchesSampleTheLightestPartWithEnoughMembers() {
    assertThat(sampleParts(30, 4000, 1500, 4500, 900, 9000))
        .hasSizeGreaterThan(1)
        .containsOnly(Optional.of(2));
    assertThat(sampleParts(30, 9000, 400, 9000)).containsOnly(Optional.of(2));
  }

  @Test
  void noSampleIsFetchedForOneStretchOrIfItOutweighsARun() {
    assertThat(sampleParts(1500, 1500)).containsExactly(Optional.empty());
    assertThat(sampleParts(9000, 9000)).containsExactly(Optional.empty(), Optional.empty());
  }

  private static List<Optional<Integer>> sampleParts(int... members) {
    BlockDistributionMatrix.Row row =
        new BlockDistributionMatrix.Row(
            0,
            new Key(0, 0),
            IntStream.of(members).sum(),
            (long) IntStream.of(members).sum() * MEMBER_WEIGHT,
            IntStream.range(0, members.length).toArray(),
            members,
            IntStream.of(members).mapToLong(count -> (long) count * MEMBER_WEIGHT).toArray(),
            null);
    return BlockCuts.tasks(List.of(row), RUNS_OF_5000, 1).stream()
        .map(task -> task.getFirst().samplePart(RUNS_OF_5000))
        .toList();
  }
}
