package org.evenmatch.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.Key;
import org.evenmatch.base.Failure;
import org.evenmatch.task.PlanPart;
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

  @Test
  void subBlocksOfLongRecordsGrowAsFarAsMemoryAllows() {
    // 10 GB would be three million tiles of the usual 4 MiB a side.
    List<List<BlockCuts.Stretch>> cuts = cutsOfLongRecords(400_000, 512 << 20);
    BlockCuts.Run last = cuts.getLast().getLast().runs().getLast();
    assertThat(last.firstSubBlock() + last.slices()).isLessThan(1000);
    requirePlannable(cuts, 512 << 20);
  }

  @Test
  void tilesThatTheLeaderCannotHoldAreRefusedBeforeAnyIsMade() {
    assertThatThrownBy(() -> requirePlannable(cutsOfLongRecords(400_000, 16 << 20), 512 << 20))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("too many to plan in a heap of 512 MiB");
  }

  private static void requirePlannable(List<List<BlockCuts.Stretch>> cuts, long heap) {
    long tiles = BlockCuts.tiles(cuts);
    PlanPart.TILES.require(tiles, PlanPart.TILES.bytes(tiles), heap);
  }

  /** Cuts a block of records of 25 KB, which lie in parts of 100. */
  private static List<List<BlockCuts.Stretch>> cutsOfLongRecords(int size, long taskMemory) {
    int[] members = IntStream.range(0, size / 100).map(_ -> 100).toArray();
    BlockDistributionMatrix.Row row = row(members, 25_000);
    Granularity granularity =
        Granularity.of(row.ownedAtMost(), new int[] {size}, 40, taskMemory)
            .forWeights(new long[] {row.weight()}, taskMemory);
    return BlockCuts.tasks(List.of(row), granularity, 40);
  }

  private static List<Optional<Integer>> sampleParts(int... members) {
    return BlockCuts.tasks(List.of(row(members, MEMBER_WEIGHT)), RUNS_OF_5000, 1).stream()
        .map(task -> task.getFirst().samplePart(RUNS_OF_5000))
        .toList();
  }

  private static BlockDistributionMatrix.Row row(int[] members, int memberWeight) {
    return new BlockDistributionMatrix.Row(
        0,
        new Key(0, 0),
        IntStream.of(members).sum(),
        (long) IntStream.of(members).sum() * memberWeight,
        IntStream.range(0, members.length).toArray(),
        members,
        IntStream.of(members).mapToLong(count -> (long) count * memberWeight).toArray(),
        null,
        BlockTotals.pairsOf(IntStream.of(members).sum()));
  }
}
