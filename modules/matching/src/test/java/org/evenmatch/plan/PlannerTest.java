package org.evenmatch.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import org.evenmatch.analysis.OwnedPairs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  @ParameterizedTest
  @CsvSource({
    "1000, false, false",
    "1000, true, false",
    "1000, false, true",
    "1000, true, true",
    "250, true, false",
    "64, true, false",
    "10, true, false",
    "5, true, true"
  })
  void balancesTheNightWithFewCopies(int workers, boolean overlapping, boolean sorted) {
    NightMatrix night = NightMatrix.of(workers, overlapping, sorted);

    PlanLoad plan = PlanLoad.ofEngine(night, true);

    assertThat(night.mean()).isCloseTo(660e6, withinPercentage(4));
    assertThat(plan.pairs()).isCloseTo((double) night.pairs(), withinPercentage(1e-6));
    assertThat(plan.balance()).isLessThanOrEqualTo(1.10);
    assertThat(plan.timeBalance()).isLessThanOrEqualTo(1.15);
    assertThat(plan.copiesOverBound()).isLessThanOrEqualTo(2.2);
  }

  @Test
  void slowWorkersGetAsManyPairsButCheaperOnes() {
    long[] tiles = new long[OwnedPairs.tileIndex(0, 40)];
    Arrays.fill(tiles, 1000);
    List<Planner.HeavyBlock> blocks =
        List.of(
            new Planner.HeavyBlock(40, tiles, 10, -1, 0),
            new Planner.HeavyBlock(40, tiles, 1, -1, 0));
    double[] weights =
        Speeds.forCostlyPairs(
            Speeds.ratios(new double[] {0.5, 0.95, 1, 1, 1.05, 2, Double.NaN}, _ -> true));
    Planner planner = new Planner(weights.length);
    long[] costly = new long[weights.length];
    for (Planner.TileTask task :
        planner.assignHeavy(blocks, Granularity.of(1_640_000, new int[0], 7, 1 << 28), weights)) {
      costly[task.worker()] += task.block() == 0 ? task.pairs() : 0;
    }

    assertThat(planner.balance()).isLessThan(1.01);
    assertThat(costly[0]).isLessThan(costly[2] / 4);
    assertThat(costly[5]).isGreaterThan(costly[2] * 3 / 2);
    assertThat(List.of(costly[1], costly[4], costly[6]))
        .allMatch(pairs -> Math.abs(pairs - costly[2]) <= 2000);
  }

  @Test
  void movesLightTasksOffAnOverloadedHome() {
    Planner planner = new Planner(2);

    planner.assignLight(new long[] {100, 100, 100, 100}, new int[] {0, 0, 0, -1}, _ -> false);

    assertThat(planner.loads()).containsExactly(200, 200);
  }

  @Test
  void aJobOfVeryManyCostlyTilesHasFewerTasksThanAResultMayHaveFiles() {
    long[] tiles = new long[1200 * 1201 / 2];
    Arrays.fill(tiles, 10_000);
    Granularity granularity = Granularity.of(10_000L * tiles.length, new int[0], 4, 64 << 20);
    List<Planner.HeavyBlock> block = List.of(new Planner.HeavyBlock(1200, tiles, 1e6, -1, 0));
    assertThat(new Planner(4).assignHeavy(block, granularity, new double[] {1, 1, 1, 1}).size())
        .isLessThan(250_000);
  }
}
