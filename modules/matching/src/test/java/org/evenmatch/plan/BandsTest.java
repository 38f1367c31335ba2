package org.evenmatch.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.junit.jupiter.api.Test;

class BandsTest {
  private static final int SUB_BLOCKS = 30;

  @Test
  void aPatchBeyondTheCacheIsPreparedFarLessOften() {
    List<Planner.Tile> columns = new ArrayList<>();
    for (int column = 0; column < SUB_BLOCKS; column++) {
      for (int row = 0; row <= column; row++) {
        columns.add(new Planner.Tile(row, column, 1));
      }
    }
    assertThat(Patches.inBands(columns.reversed(), SUB_BLOCKS)).isEqualTo(columns);
    assertThat(missesPerTile(columns, 7)).isGreaterThan(0.9);

    List<Planner.Tile> bands = Patches.inBands(columns, 4);
    assertThat(bands).containsExactlyInAnyOrderElementsOf(columns);
    assertThat(missesPerTile(bands, 7)).isLessThan(0.3);
    assertThat(missesPerTile(bands, 5)).isLessThan(0.55);
  }

  private static double missesPerTile(List<Planner.Tile> tiles, int capacity) {
    SequencedSet<Integer> cache = new LinkedHashSet<>();
    double misses = 0;
    for (Planner.Tile tile : tiles) {
      for (int subBlock : List.of(tile.column(), tile.row())) {
        misses += cache.contains(subBlock) ? 0 : 1;
        cache.addLast(subBlock);
        if (cache.size() > capacity) {
          cache.removeFirst();
        }
      }
    }
    return misses / tiles.size();
  }
}
